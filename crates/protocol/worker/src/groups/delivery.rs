//! Finds the recipients of the application's messages, and passes them those of other workers.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use quic_handoff_application::{Application, Delivery, MessageId, Notice};
use quic_handoff_directory::{Holder, MessageAction, Process, Recipient};
use quic_handoff_handoff::ProtocolStack;
use quic_handoff_locator::OwnerLocator;
use quic_handoff_peer::{ApplicationMessage, PeerChannel, PeerOutput, Priority, Route};
use quic_handoff_routing::{MemberState, MemberTable};
use quic_handoff_types::{ConnectionKey, Instant, ServerId, WorkerId};

use super::Groups;
use crate::connections::{Core, Phase};
use crate::packet::HeldPacket;
use crate::replication::Effect;

/// Messages cause further messages. After this many actions the worker serves its packets.
const MAX_ACTION_COUNT: usize = 1_024;

impl<A: Application> Core<A> {
    /// Sends the `bytes` of the message queue to `worker`, or asks for a link to it.
    pub(crate) fn send_application_message(
        &mut self,
        now: Instant,
        worker: WorkerId,
        bytes: &[u8],
        channel: &mut PeerChannel,
    ) {
        match channel.get_peer(worker) {
            Some(peer) => {
                channel.send(
                    peer,
                    Route::Direct,
                    &ApplicationMessage(bytes),
                    &mut self.egress,
                );
            }
            None => channel.request_link(now, worker.server_id),
        }
    }
}

impl<A: Application> Groups<A> {
    pub(crate) fn poll_messages<F, R>(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        protocols: &mut ProtocolStack<HeldPacket, F, R>,
    ) {
        self.directory.retry_limits.timeout = protocols.channel.get_site_retry_timeout();
        for _ in 0..MAX_ACTION_COUNT {
            match core
                .requests
                .message_queue
                .poll_action(now, &protocols.channel)
            {
                None => return,
                Some(MessageAction::Locate(Recipient::Connection(key), was_wrong)) => {
                    self.locate_connection(core, now, &mut protocols.locator, key, was_wrong);
                }
                Some(MessageAction::Locate(recipient @ Recipient::Group(name), _)) => {
                    match self.keys_by_name.contains_key(&name) {
                        true => self.set_location(core, recipient, core.id),
                        false => self.directory.send_query(name, false),
                    }
                }
                Some(
                    MessageAction::Send(worker, bytes) | MessageAction::Retransmit(worker, bytes),
                ) if worker == core.id => {
                    self.handle_application_message(
                        core,
                        now,
                        worker,
                        &bytes,
                        &mut protocols.channel,
                    );
                }
                Some(MessageAction::Retransmit(..))
                    if !core.egress.take_tokens(Priority::Query, 1) => {}
                Some(
                    MessageAction::Send(worker, bytes) | MessageAction::Retransmit(worker, bytes),
                ) => {
                    // A message reveals its sender's state, and an answer its receiver's.
                    match core.log.is_open() {
                        true => core.log.hold_effect(Effect::Message(worker, bytes)),
                        false => core.send_application_message(
                            now,
                            worker,
                            &bytes,
                            &mut protocols.channel,
                        ),
                    }
                }
                Some(MessageAction::PrioritizeGroup(name)) => {
                    if let Some(&key) = self.keys_by_name.get(&name) {
                        protocols.handoff.prioritize_group(key);
                    }
                }
                Some(MessageAction::Report(number, result)) => {
                    let delivery = match result {
                        Some(true) => Delivery::Delivered,
                        Some(false) => Delivery::Undelivered,
                        None => Delivery::Unknown,
                    };
                    // A panic here has nothing to close.
                    let report = || {
                        core.application
                            .handle_delivery(MessageId(number), delivery)
                    };
                    let _ = catch_unwind(AssertUnwindSafe(report));
                    core.event_count += 1;
                }
            }
        }
    }

    fn locate_connection(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        locator: &mut OwnerLocator<HeldPacket>,
        key: ConnectionKey,
        was_wrong: bool,
    ) {
        if was_wrong {
            locator.forget_redirect(key);
        }
        let local = core.table.find_by_key(key).map(|_| core.id);
        match local.or(locator.get_owner(now, key)) {
            Some(worker) => self.set_location(core, Recipient::Connection(key), worker),
            None => locator.start_lookup(now, key),
        }
    }

    pub(crate) fn set_group_members(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        members: Arc<MemberTable>,
    ) {
        let message_queue = &mut core.requests.message_queue;
        message_queue.retain_locations(|it| find_process(&members, it.server_id) == Some(it));
        let local = members.get_node(core.id.server_id);
        message_queue.set_drained(
            now,
            local.is_some_and(|it| it.state == MemberState::Drained),
        );
        self.members = members;
    }

    /// Handles a message of `origin`'s message queue.
    pub(crate) fn handle_application_message(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        origin: WorkerId,
        bytes: &[u8],
        channel: &mut PeerChannel,
    ) {
        // Without groups the worker never polls its message queue, so an answer would stay queued.
        if !core.requests.is_enabled {
            return;
        }
        let Some(incoming) = core
            .requests
            .message_queue
            .handle_message(now, origin, bytes, channel)
        else {
            return;
        };
        let payload = &incoming.payload;
        let is_handled = match incoming.recipient {
            Recipient::Connection(key) if core.table.is_open(key) => {
                core.send_notice(now, key, Notice::Message(payload));
                Some(true)
            }
            Recipient::Connection(key) => {
                let phase = core.table.get_by_key(key).map(|entry| &entry.phase);
                (!matches!(phase, Some(Phase::Suspended(_)))).then_some(false)
            }
            Recipient::Group(name) => match self.keys_by_name.get(&name) {
                Some(&key) if self.entries[&key].group.is_some() && !self.lease.has_ended(now) => {
                    self.call_group(core, now, key, |group, members| {
                        group.handle_message(members, None, payload)
                    });
                    Some(true)
                }
                Some(_) => None,
                None => {
                    // The shard's leader corrects a location only if its holder asks for the group.
                    self.directory.send_query(name, false);
                    Some(false)
                }
            },
        };
        if let Some(is_handled) = is_handled {
            core.requests
                .message_queue
                .answer_attempt(&incoming, is_handled);
        }
    }

    pub(super) fn set_location(
        &mut self,
        core: &mut Core<A>,
        recipient: Recipient,
        worker: WorkerId,
    ) {
        if let Some(process) = find_process(&self.members, worker.server_id) {
            let index = worker.index;
            (core.requests.message_queue).set_location(recipient, Holder { process, index });
        }
    }
}

/// The process of `server_id`, unless it is absent, or drained and so may stop at any moment.
fn find_process(members: &MemberTable, server_id: ServerId) -> Option<Process> {
    let node = (members.get_node(server_id)).filter(|it| it.state != MemberState::Drained)?;
    Some(Process {
        server_id,
        incarnation: node.endpoint.incarnation.0,
    })
}
