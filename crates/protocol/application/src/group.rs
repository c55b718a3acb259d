use std::time::Duration;

use crate::{
    Address, Bytes, Connection, ConnectionKey, GroupError, MessageId, RestoreError, ServerId,
    Unavailable,
};

/// The longest name of a group, in bytes.
pub const MAX_GROUP_NAME_LENGTH: usize = 255;

/// What an application keeps for a set of connections, such as a match or a voice channel.
///
/// A group and its members run on one worker, and move together in one handoff. At most one group
/// of a name runs in a site. It ends when it has neither a member nor a timer.
///
/// `State` is the application's [`State`](crate::Application::State). A panic in a method closes
/// the members and ends the group.
pub trait Group<State> {
    /// Admits the connection `key`, which `members` already includes. An error removes it again
    /// without a call of [`leave`](Self::leave), and reaches it as [`JoinError::Refused`].
    fn join(
        &mut self,
        _members: &mut dyn Members<State>,
        _key: ConnectionKey,
    ) -> Result<(), String> {
        Ok(())
    }

    /// Notes that `key` is leaving. `members` still reaches it, unless the connection has ended.
    fn leave(&mut self, _members: &mut dyn Members<State>, _key: ConnectionKey) {}

    /// Handles a message. `sender` is the member that called [`Connection::send_to_group`], or
    /// `None` for a message to the group's [`Address`].
    fn handle_message(
        &mut self,
        members: &mut dyn Members<State>,
        sender: Option<ConnectionKey>,
        message: &[u8],
    );

    /// Handles the expiry of the group's timer, which is now clear.
    fn handle_timer(&mut self, _members: &mut dyn Members<State>) {}

    /// Appends the group's state to `output`, in the format
    /// [`Descriptor::state_version`](crate::Descriptor::state_version). The members, the name and
    /// the timer move without being saved. As with [`Application::save`](crate::Application::save),
    /// a state of 8 KiB or more is first saved for a copy, and [`activate`](Self::activate) follows.
    fn save(&self, output: &mut Vec<u8>);

    /// Like [`Application::save_pages`](crate::Application::save_pages). Its counterpart is
    /// [`Application::restore_group_pages`](crate::Application::restore_group_pages).
    fn save_pages(&self) -> Option<Vec<Bytes>> {
        None
    }

    /// Like [`Application::checkpoint`](crate::Application::checkpoint).
    fn checkpoint(&self, output: &mut Vec<u8>) {
        self.save(output);
    }

    /// Like [`Application::save_changes`](crate::Application::save_changes).
    fn save_changes(&mut self, _output: &mut Vec<u8>) -> bool {
        false
    }

    /// Like [`Application::apply_changes`](crate::Application::apply_changes).
    fn apply_changes(&mut self, _version: u32, _bytes: &[u8]) -> Result<(), RestoreError> {
        Err("the group has no apply_changes".into())
    }

    /// Answers [`Members::request_commit`].
    fn handle_commit(&mut self, _members: &mut dyn Members<State>) {}

    /// Called when a frozen group runs again, on the target or back on the source, and after a takeover.
    fn activate(&mut self, _members: &mut dyn Members<State>) {}

    /// Like [`Application::can_freeze`](crate::Application::can_freeze), for the group's own work.
    fn can_freeze(&self) -> bool {
        true
    }

    /// Like [`Application::prepare_freeze`](crate::Application::prepare_freeze), which each member
    /// gets first. A member that joins meanwhile gets it too.
    fn prepare_freeze(&mut self, _members: &mut dyn Members<State>) {}

    /// Like [`Application::cancel_freeze`](crate::Application::cancel_freeze), which each member gets
    /// first. A member that leaves earlier gets it then.
    fn cancel_freeze(&mut self, _members: &mut dyn Members<State>) {}

    /// Roughly how many bytes [`save`](Self::save) would write, if that can exceed a few kilobytes.
    fn estimate_state_size(&self) -> usize {
        0
    }
}

/// A running group and its members, as its [`Group`] sees them.
pub trait Members<State> {
    /// The group's name.
    fn name(&self) -> &str;

    /// A random number that is the same on every node, and differs for a later group of that name.
    fn id(&self) -> u64;

    /// The ownership epoch, which is higher on each later owner.
    fn epoch(&self) -> u64;

    /// The node that is running the group.
    fn server_id(&self) -> ServerId;

    /// The time since the group was created. This clock moves with the group.
    fn age(&self) -> Duration;

    /// Sets the group's one timer to fire when [`age`](Self::age) reaches `deadline`, or clears it.
    fn set_timer(&mut self, deadline: Option<Duration>);

    /// Like [`Connection::is_preparing_freeze`].
    fn is_preparing_freeze(&self) -> bool {
        false
    }

    /// Like [`Connection::mark_stateless`], for the group and for the members that it reaches afterwards.
    fn mark_stateless(&mut self) {}

    /// Like [`Connection::request_commit`], with [`Group::handle_commit`] as the answer.
    fn request_commit(&mut self) {}

    /// The members, in the order in which they joined.
    fn keys(&self) -> &[ConnectionKey];

    /// Calls `action` with the member `key`.
    fn access(
        &mut self,
        key: ConnectionKey,
        action: &mut dyn FnMut(&mut State, &mut dyn Connection),
    ) -> Result<(), Unavailable>;

    /// Calls `action` with each member. [`Connection::leave_group`] on it removes that member.
    fn access_all(&mut self, action: &mut dyn FnMut(&mut State, &mut dyn Connection)) {
        for index in 0..self.keys().len() {
            // A member whose connection has just ended is skipped; `Group::leave` follows.
            let _ = self.access(self.keys()[index], action);
        }
    }

    /// Like [`Connection::send_message`].
    fn send_message(
        &mut self,
        address: Address<'_>,
        message: &[u8],
    ) -> Result<MessageId, GroupError>;
}

/// What [`Application::handle_notice`](crate::Application::handle_notice) tells a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Notice<'a> {
    /// [`Connection::join_group`] has made it a member.
    Joined,
    /// [`Connection::join_group`] has failed, and the connection is in no group.
    JoinFailed(JoinError<'a>),
    /// It is no longer a member.
    Left,
    /// A message to the connection's [`Address`].
    Message(&'a [u8]),
    /// The answer to [`Connection::request_commit`].
    Committed,
}

/// Why a join failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum JoinError<'a> {
    /// [`Application::create_group`](crate::Application::create_group) or [`Group::join`] refused.
    #[error("{0}")]
    Refused(&'a str),
    /// A node that may hold the group neither answers nor is proven dead.
    #[error("cannot tell whether the group exists: a node is silent and not proven dead")]
    ExistenceUnknown,
    /// The group exists, but the connection could not move to it.
    #[error("cannot move to node {0}, which holds the group")]
    Unreachable(ServerId),
}
