use std::ops::RangeInclusive;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use crate::{
    Address, Bytes, Connection, ConnectionKey, Delivery, Event, Group, GroupError, Instant,
    MessageId, Metrics, Notice, Removal, ServerId, WorkerId,
};

/// A server application whose connections can move between nodes.
///
/// All methods run on the worker's thread and must not block. A panic in a method that is given a
/// connection's state closes that connection and no other.
///
/// A connection arrives through [`accept`](Self::accept), or through [`restore`](Self::restore)
/// followed by [`activate`](Self::activate). It leaves through [`remove`](Self::remove).
pub trait Application: 'static {
    /// What the application keeps for each connection.
    type State;

    /// Names the application, its state format and its ALPN protocols.
    fn describe(&self) -> Descriptor;

    /// Creates the state of a connection whose handshake has completed.
    fn accept(&mut self, connection: &mut dyn Connection) -> Self::State;

    /// Handles one event. Whatever it writes leaves in the same packet as the acknowledgment.
    fn handle_event(
        &mut self,
        state: &mut Self::State,
        connection: &mut dyn Connection,
        event: Event<'_>,
    );

    /// Appends `state` to `output`, in the format [`Descriptor::state_version`].
    ///
    /// The connection is frozen from this call until [`activate`](Self::activate), if the handoff
    /// is aborted, or until [`remove`](Self::remove). A state of 8 KiB or more is first saved for a
    /// copy, which looks like a handoff that is aborted at once. Only bytes that differ from that
    /// copy then travel during the freeze.
    fn save(&self, state: &Self::State, output: &mut Vec<u8>);

    /// Rebuilds a state from the `bytes` that [`save`](Self::save) wrote in the format `version`.
    ///
    /// It must have no side effects: the connection still belongs to another node, and the state
    /// is dropped without notice if the handoff is aborted. An error leaves the connection there.
    fn restore(&self, version: u32, bytes: &[u8]) -> Result<Self::State, RestoreError>;

    /// Returns what [`save`](Self::save) would write, as pages that `state` itself holds, or `None`
    /// to use `save`. A copy then calls this instead, and the freeze takes time only for the pages
    /// that were replaced since. Use it for states above a few megabytes, with pages of a few kilobytes.
    fn save_pages(&self, _state: &Self::State) -> Option<Vec<Bytes>> {
        None
    }

    /// Like [`restore`](Self::restore), for a state that was copied. Its pages can be slices of `bytes`.
    fn restore_pages(&self, version: u32, bytes: Bytes) -> Result<Self::State, RestoreError> {
        self.restore(version, &bytes)
    }

    /// Whether `[replication]` protects the connections. Return `false` if they depend on
    /// something that a standby could not continue.
    fn supports_replication(&self) -> bool {
        true
    }

    /// Like [`save`](Self::save), for the standby. The connection keeps running, and it is called
    /// even while [`can_freeze`](Self::can_freeze) is `false`. After a takeover,
    /// [`activate`](Self::activate) must therefore restart the work that the state shows as running.
    fn checkpoint(&self, state: &Self::State, output: &mut Vec<u8>) {
        self.save(state, output);
    }

    /// Appends what has changed since the previous call, so that a large state needs few
    /// [checkpoints](Self::checkpoint). Returns `false` to get a checkpoint instead. It precedes each
    /// checkpoint, and is never called without a standby, so bound what you keep for it.
    fn save_changes(&self, _state: &mut Self::State, _output: &mut Vec<u8>) -> bool {
        false
    }

    /// Applies what one call of [`save_changes`](Self::save_changes) wrote in the format `version`.
    /// It runs only in a takeover, between [`restore`](Self::restore) and [`activate`](Self::activate).
    fn apply_changes(
        &self,
        _state: &mut Self::State,
        _version: u32,
        _bytes: &[u8],
    ) -> Result<(), RestoreError> {
        Err("the application has no apply_changes".into())
    }

    /// Called when a frozen connection runs again, on the target or back on the source, and after a
    /// takeover.
    fn activate(&mut self, _state: &mut Self::State, _connection: &mut dyn Connection) {}

    /// Returns `false` while the connection has work that cannot move, such as a database call. If it
    /// is about to move, [`prepare_freeze`](Self::prepare_freeze) follows. The worker then asks again
    /// after each callback with this connection, and at least four times a second.
    fn can_freeze(&self, _state: &Self::State) -> bool {
        true
    }

    /// Called when the connection is about to move, and `can_freeze` of it, of its group or of another
    /// member is `false`. Finish the running work, and start no more while
    /// [`Connection::is_preparing_freeze`] is true. All events continue.
    ///
    /// Either the connection leaves through [`remove`](Self::remove), or
    /// [`cancel_freeze`](Self::cancel_freeze) follows. Start the deferred work there and in
    /// [`activate`](Self::activate).
    fn prepare_freeze(&mut self, _state: &mut Self::State, _connection: &mut dyn Connection) {}

    /// Undoes [`prepare_freeze`](Self::prepare_freeze), because the move was cancelled, refused or
    /// aborted, or has waited for 5 s.
    fn cancel_freeze(&mut self, _state: &mut Self::State, _connection: &mut dyn Connection) {}

    /// Roughly how many bytes [`save`](Self::save) would write. Without it, a drain learns the
    /// size of a large state from one further call of `save`.
    fn estimate_state_size(&self, _state: &Self::State) -> usize {
        0
    }

    /// Called when the connection has ended, unless by a panic, and again on each node that it then
    /// moves to. Its unread input is still [readable](Connection::is_closed).
    fn handle_close(&mut self, _state: &mut Self::State, _connection: &mut dyn Connection) {}

    /// How much input the application has consumed and not yet passed on, in any unit. A
    /// [closed](Connection::is_closed) connection stays until this is 0.
    fn count_pending_input(&self, _state: &Self::State) -> usize {
        0
    }

    /// Whether the pending input of a [closed](Connection::is_closed) connection waits for a
    /// receiver that applies backpressure or reconnects. A stopping node then keeps that input for
    /// [`unread_input_timeout`](Self::unread_input_timeout) without progress, instead of 4 s.
    /// A [`close`](Connection::close) while it is true ends the wait, and counts as a loss.
    fn is_input_backpressured(&self, _state: &Self::State) -> bool {
        false
    }

    /// How long a [closed](Connection::is_closed) connection stays while its unread and pending
    /// input does not change. The node then discards that input, and logs and counts it.
    fn unread_input_timeout(&self) -> Duration {
        Duration::from_secs(20)
    }

    /// Names the worker that a connection has been committed to, just before its
    /// [`remove`](Self::remove). That worker can still give it back, or die before it runs it.
    fn handle_commit(&mut self, _key: ConnectionKey, _target: WorkerId) {}

    /// Takes back the state of a connection that has moved, or has closed and has no input left.
    fn remove(&mut self, _key: ConnectionKey, _state: Self::State, _removal: Removal) {}

    /// Does work that no connection event causes, such as I/O or messages from other threads.
    ///
    /// The worker calls it in each iteration of its loop, after incoming packets and before
    /// outgoing ones. It returns the latest time for the next call, on the clock of
    /// [`Connections::now`].
    fn poll(&mut self, _connections: &mut dyn Connections<Self::State>) -> Instant {
        Instant::NEVER
    }

    /// Called before packets leave for clients, and before each handoff message. An application that
    /// logs events can write them here in one batch, before any client sees them acknowledged.
    fn flush(&mut self) {}

    /// Adds this worker's values to `metrics`, for `/metrics` and `status`. It is called several
    /// times a second, so it must not visit every connection.
    fn report_metrics(&self, _metrics: &mut Metrics) {}

    /// The version of the application's build, which `status` and `/metrics` show.
    fn build_version(&self) -> Option<String> {
        None
    }

    /// Returns `false` while stopping the process would lose something that connections left
    /// behind, such as queued output. A drained node is not safe to stop until then.
    fn is_idle(&self) -> bool {
        true
    }

    /// Names what this worker's connections need outside the node, such as a database. A drain and
    /// its dry run pass each name to the targets' [`check_dependency`](Self::check_dependency). It
    /// is called several times a second, so it must not visit every connection.
    fn list_dependencies(&self) -> Vec<String> {
        Vec::new()
    }

    /// Checks that this worker can serve connections that need `dependency`, or says why not. It
    /// may start to connect, because a failed check is repeated for a moment.
    fn check_dependency(&mut self, _dependency: &str) -> Result<(), String> {
        Ok(())
    }

    /// Whether [`restore`](Self::restore) and [`restore_group`](Self::restore_group) refuse each state
    /// whose dependency is missing. A drain that would otherwise close connections then offers them
    /// to a node that has failed [`check_dependency`](Self::check_dependency), where some may work.
    fn checks_dependencies_in_restore(&self) -> bool {
        false
    }

    /// The function that applies changed settings to all workers. Without one, a change to
    /// `[application.settings]` needs a restart.
    fn settings_reloader(&self) -> Option<SettingsReloader> {
        None
    }

    /// Called with every node that an operator has removed from the site, whenever that list changes. An
    /// application whose other programs trust the nodes' certificates can pass it on.
    fn handle_removed_nodes(&mut self, _server_ids: &[ServerId]) {}

    /// Whether the application uses [groups](Group) or [messages](Connection::send_message). Its
    /// nodes then keep a directory of group names, and a peer link to each other.
    fn uses_groups(&self) -> bool {
        false
    }

    /// Creates the group `name`, which no node holds, for a connection that joins it. An error
    /// reaches that connection as [`JoinError::Refused`](crate::JoinError::Refused).
    fn create_group(&mut self, _name: &str) -> Result<Box<dyn Group<Self::State>>, String> {
        Err("the application has no groups".into())
    }

    /// Like [`restore`](Self::restore), for the `bytes` that [`Group::save`] wrote. An error leaves
    /// the group and all its members on the source.
    fn restore_group(
        &self,
        _version: u32,
        _bytes: &[u8],
    ) -> Result<Box<dyn Group<Self::State>>, RestoreError> {
        Err("the application has no groups".into())
    }

    /// Like [`restore_pages`](Self::restore_pages), for a group's state that was copied.
    fn restore_group_pages(
        &self,
        version: u32,
        bytes: Bytes,
    ) -> Result<Box<dyn Group<Self::State>>, RestoreError> {
        self.restore_group(version, &bytes)
    }

    /// Handles a change of the connection's group, or a message to it.
    fn handle_notice(
        &mut self,
        _state: &mut Self::State,
        _connection: &mut dyn Connection,
        _notice: Notice<'_>,
    ) {
    }

    /// Reports, once for each message that was sent on this worker, what became of it.
    fn handle_delivery(&mut self, _message_id: MessageId, _delivery: Delivery) {}

    /// A descriptor, such as an epoll instance, that wakes the worker while it is readable.
    fn wake_descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    /// Until this time, client packets, timers and the descriptor need not wake the worker. An
    /// application that works in ticks returns the next one, and so saves the wake-ups in between.
    fn next_batch_time(&self) -> Instant {
        Instant::default()
    }

    /// The lower bound of `handoff.drain_duration`. A drain otherwise follows the nodes' spare
    /// capacity, which is too fast if each move also costs work in another process.
    fn min_drain_duration(&self) -> Duration {
        Duration::ZERO
    }
}

/// What a node passes to the function that creates each worker's [`Application`].
#[derive(Clone, Debug)]
pub struct WorkerContext {
    /// The worker that will run the application.
    pub worker_id: WorkerId,
    /// Makes the worker call [`Application::poll`]. Any thread may use it.
    pub waker: Waker,
}

/// Identifies an application to clients and to other nodes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Descriptor {
    /// Connections move only between applications of the same name.
    pub name: String,
    /// The ALPN protocols that the application serves, most preferred first.
    pub protocols: Vec<Vec<u8>>,
    /// The format that [`Application::save`] writes.
    pub state_version: u32,
    /// The formats that [`Application::restore`] reads. A node is a target only for nodes whose
    /// `state_version` is in this range.
    pub readable_state_versions: RangeInclusive<u32>,
}

impl Descriptor {
    /// An application with one ALPN `protocol`, which writes and reads state format 1.
    pub fn new(name: &str, protocol: &[u8]) -> Self {
        Self {
            name: name.to_owned(),
            protocols: vec![protocol.to_vec()],
            state_version: 1,
            readable_state_versions: 1..=1,
        }
    }
}

/// Gets the TOML text of `[application.settings]` at each reload, once the rest of the file is
/// known to be valid. It runs outside the workers, and may block. An error or a panic fails the whole
/// reload, so it must leave the previous settings in force.
pub type SettingsReloader = Arc<dyn Fn(&str) -> Result<(), String> + Send + Sync>;

/// Why an application refuses a saved state.
pub type RestoreError = Box<dyn std::error::Error + Send + Sync>;

/// The connections of one worker, as [`Application::poll`] sees them.
pub trait Connections<State> {
    /// The worker's clock. Its readings mean nothing on another node: for times that are saved,
    /// use [`Connection::age`].
    fn now(&self) -> Instant;

    /// Whether [`Application::wake_descriptor`] was readable in this iteration of the loop.
    fn is_descriptor_readable(&self) -> bool;

    /// Calls `action` with the connection `key`, if it is running on this worker.
    fn access(
        &mut self,
        key: ConnectionKey,
        action: &mut dyn FnMut(&mut State, &mut dyn Connection),
    ) -> Result<(), Unavailable>;

    /// How far the standby has the worker's changes, for output that many connections share.
    /// [`Application::poll`] is called whenever that advances.
    fn commit_progress(&self) -> CommitProgress {
        CommitProgress::default()
    }

    /// Like [`Connection::send_message`].
    fn send_message(
        &mut self,
        _address: Address<'_>,
        _message: &[u8],
    ) -> Result<MessageId, GroupError> {
        Err(GroupError::Unsupported)
    }
}

/// Positions in a worker's replication log. Without a standby, `committed` is not below `required`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CommitProgress {
    /// Output that reveals the changes so far may leave once `committed` has reached this value.
    pub required: u64,
    /// The standby has the changes up to this position.
    pub committed: u64,
    /// Rises when the standby has taken over from this worker. Discard all held output then.
    pub term: u64,
}

/// Why [`Connections::access`] did not reach a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailable {
    /// A handoff is in progress. [`Application::activate`] or [`Application::remove`] follows.
    #[error("connection is frozen for a handoff")]
    Frozen,
    /// The connection has closed or moved, or never ran on this worker.
    #[error("connection is not on this worker")]
    Absent,
}
