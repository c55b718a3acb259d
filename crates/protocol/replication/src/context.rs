//! What replication needs from its worker.

use quic_handoff_peer::{PeerChannel, PeerOutput};
use quic_handoff_routing::{Endpoint, MemberTable, SessionTerm};
use quic_handoff_types::{ConnectionKey, Instant, WorkerId};

use crate::control::{Address, ControlOutput, OutcomeQuery};
use crate::handoffs::{BatchId, HandoffGate};
use crate::machine::WorkerProcess;

/// The worker of a [`Replicator`](crate::Replicator).
pub trait Host: PeerOutput + ControlOutput {
    /// A standby's copies of one owner's connections.
    type Store;

    /// The worker's view of the site.
    fn members(&self) -> &MemberTable;

    /// The term of the worker's replies.
    fn get_session_term(&self) -> SessionTerm;

    /// Sends the queued messages now.
    fn flush_messages(&mut self);

    /// The notes and the held messages of the worker's handoffs.
    fn handoff_gate(&mut self) -> &mut HandoffGate;

    /// Passes `event` to the worker's handoffs, before they handle any other message.
    fn report_handoff_event(&mut self, event: HandoffEvent);

    /// Opens the log if it is closed, and has every connection written to it whole.
    fn start_enrollment(&mut self);

    /// Sets whether a standby that may take over is late, and so may already run the connections.
    fn set_standby_late(&mut self, is_late: bool);

    /// While it is set, new connections wait for [`Self::write_entry`] to enroll them, and so for no standby.
    fn set_enrollment_paused(&mut self, is_paused: bool);

    /// Whether every connection has been written since [`Self::start_enrollment`].
    fn is_enrollment_complete(&self) -> bool;

    /// Whether [`Self::write_entry`] has anything to write with `enrollment_budget`.
    fn has_entry(&self, enrollment_budget: usize) -> bool;

    /// Appends the connections' changes to `buffer`, and about `enrollment_budget` bytes of whole
    /// connections. Returns the entry's number.
    fn write_entry(&mut self, enrollment_budget: usize, buffer: &mut Vec<u8>) -> u64;

    /// Whether the log has every connection and group.
    fn protects_all_units(&self) -> bool;

    /// Whether the kernel enforces [`Self::set_lease_end`].
    fn has_egress_deadline(&self) -> bool;

    /// Lets no packet of a connection in the log leave after `end`.
    fn set_lease_end(&mut self, end: Instant);

    /// Releases the output that waits for the entries up to `number`.
    fn commit_entries(&mut self, number: u64);

    /// Releases all output. No standby can take over any more.
    fn close_log(&mut self);

    /// Silently discards every connection in the log and its output, and starts a new session term.
    /// If the `successor` is known, it has exactly the entries before `first_missed_entry`, or all of them.
    /// The connections that only later ones have enrolled then stay.
    fn abandon_log(&mut self, successor: Option<WorkerId>, first_missed_entry: Option<u64>);

    /// Whether this worker could run the replicas that it stores.
    fn can_promote_replicas(&self) -> bool;

    /// An empty store.
    fn create_store(&mut self) -> Self::Store;

    /// Adds an owner's entry to `store`, or returns why it cannot.
    fn apply_entry(&mut self, store: &mut Self::Store, entry: &[u8]) -> Result<(), String>;

    /// Records that the owner of `store` was last heard at `time`.
    fn set_silence_start(&mut self, store: &mut Self::Store, time: Instant);

    /// Moves the connections and groups `keys` from `store` into a new store.
    fn split_store(&mut self, store: &mut Self::Store, keys: &[ConnectionKey]) -> Self::Store;

    /// Runs some of the connections in `store` on this worker. Returns whether `store` is then empty.
    fn promote_replicas(&mut self, store: &mut Self::Store) -> bool;
}

/// Something that a worker's handoffs must act on.
#[derive(Clone, Copy, Debug)]
pub enum HandoffEvent {
    /// The successor of a target reports whether a batch was activated. If not, it never will be.
    Outcome(BatchId, bool),
    /// The successor of a source asks for the outcome. A batch that is still prepared must be released.
    Query(OutcomeQuery),
    /// This worker takes over from that one, so it must release the batches that it has prepared for it.
    SourceReplaced(WorkerId),
    /// A standby may have answered for this worker, so it must activate no batch that it has prepared,
    /// and report no outcome.
    Replaced,
}

/// The members that the controller has chosen for one worker, best first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Partners {
    /// Workers of other nodes that have a link, and can restore this node's connections.
    pub standbys: Vec<WorkerProcess>,
    /// Routers, or else nodes.
    pub witnesses: Vec<Endpoint>,
    /// Whether no router can fence this node's replies. A takeover then needs an egress deadline, or a
    /// proof of death.
    pub replies_directly: bool,
}

/// Totals since a worker started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// The bytes of the items sent to standbys, without retransmissions.
    pub log_bytes: u64,
    /// How often the worker has asked for the vote, because a standby was late.
    pub standby_timeouts: u64,
    /// How often it has asked for the vote, because an owner was silent.
    pub owner_timeouts: u64,
    /// How often it has taken over from an owner.
    pub promotions: u64,
    /// How often it has given up its protected connections, because a standby may have them.
    pub resignations: u64,
}

/// The arguments of one call into a role.
pub(crate) struct Context<'a, H> {
    pub now: Instant,
    /// The reading of the worker's `RunningClock`.
    pub running_time: Instant,
    pub local: WorkerProcess,
    pub host: &'a mut H,
    pub channel: &'a mut PeerChannel,
    pub statistics: &'a mut Statistics,
}

impl<H: Host> Context<'_, H> {
    /// The address of `worker`, if its node is live.
    pub fn find_address(&self, worker: WorkerId) -> Option<Address> {
        let node = self.host.members().get_node(worker.server_id)?;
        (worker.index < node.endpoint.worker_count).then_some(Address {
            endpoint: node.endpoint,
            worker_index: worker.index,
        })
    }

    /// This worker's address, once its node has joined the site.
    pub fn get_address(&self) -> Option<Address> {
        (self.find_address(self.local.id))
            .filter(|address| address.endpoint.incarnation == self.local.incarnation)
    }
}
