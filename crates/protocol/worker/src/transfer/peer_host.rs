//! Sends the messages of the worker's protocols, and answers their questions about its connections.

use quic_handoff_application::Application;
use quic_handoff_handoff::machine::{HandoffId, Preparation};
use quic_handoff_handoff::{HandoffHost, Step, Transition};
use quic_handoff_health::HealthHost;
use quic_handoff_locator::LocatorHost;
use quic_handoff_peer::{Payload, Peer, PeerOutput, Priority, Route};
use quic_handoff_replication::{BatchId, Note};
use quic_handoff_transport::Connection;
use quic_handoff_types::mutation::Mutation;
use quic_handoff_types::{ClientResponse, ConnectionKey, Instant, ReplyMode, ServerId, WorkerId};

use super::WorkerHost;
use crate::connections::{Category, Phase};
use crate::output::Output;
use crate::packet::HeldPacket;

impl<A: Application, O: Output> PeerOutput for WorkerHost<'_, A, O> {
    fn send_message(&mut self, destination: WorkerId, route: Route, message: &[u8]) {
        self.core.egress.send_message(destination, route, message);
    }

    fn take_tokens(&mut self, priority: Priority, cost: u32) -> bool {
        self.core.egress.take_tokens(priority, cost)
    }
}

impl<A: Application, O: Output> HandoffHost for WorkerHost<'_, A, O> {
    fn read_clock(&mut self) -> Instant {
        self.output.read_clock()
    }

    fn flush_messages(&mut self) {
        self.core.flush_output(self.now, self.output);
        self.output.flush_peer_messages();
    }

    #[inline]
    fn hold_message(
        &mut self,
        transition: Transition<'_>,
        (peer, route): (Peer, Route),
        message: &impl Payload,
    ) -> bool {
        let log = &self.core.log;
        let to_batch = |it: Preparation| BatchId(it.handoff_id.0, it.nonce.0);
        let create_note = |preparation, is_activated| Note::Incoming {
            batch: to_batch(preparation),
            source: peer.worker,
            is_activated,
        };
        let note = match transition {
            _ if !log.is_open() && !log.has_replaced_units() => return false,
            Transition::Committed(..) if Mutation::CommitBeforeNote.is_active() => return false,
            Transition::Prepared(preparation) => create_note(preparation, false),
            Transition::Activated(preparation) => create_note(preparation, true),
            Transition::Committed(preparation, keys) => {
                let keys = Vec::from_iter(keys);
                // The standby may have missed this COMMIT, and resumed the connections.
                if keys.iter().any(|key| log.is_replaced(*key)) {
                    return true;
                }
                Note::Outgoing {
                    batch: to_batch(preparation),
                    target: peer.worker,
                    keys,
                }
            }
        };
        if log.is_open() {
            self.transfers.handoff_gate.add_note(note);
            (self.transfers.handoff_gate).hold_message(peer, route, message);
        }
        log.is_open()
    }

    fn record_resolution(&mut self, handoff_id: HandoffId) {
        if self.core.log.is_open() {
            (self.transfers.handoff_gate).add_note(Note::Resolved(handoff_id.0));
        }
    }

    fn reach_step(&mut self, step: Step) {
        self.output.reach_step(step);
    }
}

impl<A: Application, O: Output> HealthHost for WorkerHost<'_, A, O> {
    fn get_epoch(&mut self, key: ConnectionKey) -> Option<u64> {
        if let Some(epoch) = self.groups.get_epoch(key) {
            return Some(epoch);
        }
        let entry = self.core.table.get_by_key(key)?;
        match entry.phase.classify() {
            Category::Committed => None,
            _ => Some(entry.metadata.epoch),
        }
    }

    fn list_connections(&mut self, keys: &mut Vec<ConnectionKey>) {
        let running = (self.core.table.iter()).filter(|(_, entry)| {
            matches!(
                entry.phase.classify(),
                Category::Handshaking | Category::Established
            )
        });
        let (running, groups) = (running.map(|(_, entry)| entry.metadata.key), &self.groups);
        keys.extend(running.filter(|key| groups.find_group(*key).is_none()));
        keys.extend(groups.list_running_groups());
    }

    fn list_members(&mut self, key: ConnectionKey) -> Option<Vec<(ConnectionKey, u64)>> {
        let (groups, table) = (&self.groups, &mut self.core.table);
        let get_epoch = |key: &ConnectionKey| Some((*key, table.get_by_key(*key)?.metadata.epoch));
        (groups.is_group(key)).then(|| {
            groups
                .get_members(key)
                .iter()
                .filter_map(get_epoch)
                .collect()
        })
    }

    fn find_group(&mut self, key: ConnectionKey) -> Option<ConnectionKey> {
        self.groups.find_group(key)
    }

    fn can_return(&mut self, key: ConnectionKey, source: ServerId) -> bool {
        self.groups
            .can_return_group(self.core, self.now, key, source)
    }

    fn replies_through_routers(&self) -> bool {
        self.core.egress.reply_mode == ReplyMode::Relay
    }

    fn poll_client_response(&mut self, key: ConnectionKey) -> Option<ClientResponse> {
        match self.groups.is_group(key) {
            true => self.poll_group_response(key),
            false => self.core.poll_client_response(self.now, key),
        }
    }

    fn find_unconfirmed_close(&self, key: ConnectionKey) -> Option<ClientResponse> {
        self.core.table.unconfirmed_closes.find_value(&key)
    }

    fn require_full_size_confirmation(&mut self, key: ConnectionKey) {
        self.update_transport(key, Connection::require_full_size_confirmation);
    }

    fn restart_confirmation(&mut self, key: ConnectionKey) {
        let now = self.now;
        self.update_transport(key, |connection| connection.restart_confirmation(now));
    }

    fn force_id_rotation(&mut self, key: ConnectionKey) {
        self.update_transport(key, Connection::force_id_rotation);
    }
}

impl<A: Application, O: Output> LocatorHost for WorkerHost<'_, A, O> {
    type Packet = HeldPacket;

    fn forward_packet(&mut self, key: ConnectionKey, owner: WorkerId, mut packet: HeldPacket) {
        let packet = packet.as_packet(self.now);
        match self.core.table.find_by_key(key) {
            Some(slot) => self.core.deliver_packet(self.now, slot, packet),
            None => self
                .core
                .forward_packet(self.now, owner, Route::Direct, packet),
        }
    }

    fn may_use_old_id(&mut self, key: ConnectionKey, epoch: u64) -> bool {
        let entry = self.core.table.get_by_key(key);
        (entry.filter(|entry| entry.metadata.epoch == epoch)).is_some_and(|entry| {
            match &entry.phase {
                _ if entry.metadata.is_arrival_deferred => true,
                Phase::Running(connection, _) => connection.is_rotating_connection_ids(),
                Phase::Suspended(_) => true,
            }
        })
    }

    fn find_local_epoch(&mut self, key: ConnectionKey) -> Option<u64> {
        self.get_epoch(key)
    }
}
