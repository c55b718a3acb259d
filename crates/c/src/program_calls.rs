//! What the program does to the [`Hub`].

use bytes::Bytes;

use crate::connection::Command;
use crate::error::{ErrorKind, Result};
use crate::event::{Event, EventType};
use crate::hub::{ConnectionEntry, Hub, Phase, ProgramState, QueueItem, UnitId};

impl Hub {
    pub(crate) fn pop_event(&mut self) -> Option<Event> {
        loop {
            let event = match self.queue.pop_front()? {
                QueueItem::Event(event) => {
                    if event.event_type == EventType::Closed {
                        self.connections.remove(&event.connection);
                    }
                    Some(event)
                }
                QueueItem::Input { key, serial } => self.pop_input(key, serial),
                QueueItem::SaveRequest { unit, serial } => self.deliver_save_request(unit, serial),
            };
            if event.is_some() {
                return event;
            }
        }
    }

    fn pop_input(&mut self, key: u64, serial: u64) -> Option<Event> {
        let entry =
            (self.connections.get_mut(&key)).filter(|it| it.input_serial == Some(serial))?;
        let (event, can_read_more) = entry.queues.pop_input()?;
        // A connection that has ended stays on its worker until this count is 0.
        if can_read_more || entry.info.has_ended && entry.queues.count_inputs() == 0 {
            self.mark_dirty(key);
        }
        Some(Event {
            connection: key,
            ..event
        })
    }

    fn deliver_save_request(&mut self, id: UnitId, expected_serial: u64) -> Option<Event> {
        match &mut self.get_unit(id)?.phase {
            Phase::Requested {
                serial,
                is_delivered,
            } if *serial == expected_serial => {
                *is_delivered = true;
                Some(id.create_event([EventType::SaveConnection, EventType::SaveGroup]))
            }
            _ => None,
        }
    }

    fn mark_dirty(&mut self, key: u64) {
        if let Some(entry) = self.connections.get_mut(&key)
            && !std::mem::replace(&mut entry.is_dirty, true)
        {
            let worker = &mut self.workers[entry.worker_index];
            worker.dirty_keys.push(key);
            if worker.dirty_keys.len() == 1 {
                worker.waker.wake_by_ref();
            }
        }
    }

    pub(crate) fn get_connection(&mut self, key: u64) -> Result<&mut ConnectionEntry> {
        let describe = || format!("connection {key:014x} has ended, has been saved, or is unknown");
        (self.connections.get_mut(&key))
            .filter(|entry| entry.input_serial.is_some() && !entry.is_closed)
            .ok_or_else(|| ErrorKind::Absent.with(describe()))
    }

    pub(crate) fn push_command(&mut self, key: u64, command: Command) -> Result {
        let entry = self.get_connection(key)?;
        let limit = entry.info.max_datagram_size;
        if let Command::SendDatagram(bytes) = &command
            && bytes.len() > limit
        {
            let message = format!(
                "length = {} exceeds max_datagram_size = {limit}",
                bytes.len()
            );
            return Err(ErrorKind::Invalid.with(message));
        }
        entry.queues.push_command(command)?;
        self.mark_dirty(key);
        Ok(())
    }

    pub(crate) fn open_stream(&mut self, key: u64, is_bidirectional: bool) -> Result<u64> {
        let stream = (self.get_connection(key)?.queues).allocate_stream(is_bidirectional);
        self.mark_dirty(key);
        Ok(stream)
    }

    pub(crate) fn broadcast_datagram(&mut self, id: u64, bytes: Bytes) -> Result {
        let unit = self.get_unit(UnitId::Group(id));
        if unit.is_none_or(|unit| matches!(unit.phase, Phase::Saved { .. })) {
            let message = format!("group {id:016x} has ended, has been saved, or is unknown");
            return Err(ErrorKind::Absent.with(message));
        }
        for key in self.list_keys(UnitId::Group(id)) {
            // One member's small path or full queue must not affect the others.
            let _ = self.push_command(key, Command::SendDatagram(bytes.clone()));
        }
        Ok(())
    }

    pub(crate) fn save_unit(&mut self, id: UnitId, bytes: Bytes) -> Result {
        let version = self.state_version;
        self.record_state_size(id, bytes.len());
        let phase = self.get_unit(id).map(|unit| &mut unit.phase);
        let Some(
            phase @ &mut Phase::Requested {
                serial,
                is_delivered: true,
            },
        ) = phase
        else {
            return Err(ErrorKind::Cancelled.with(format!("no save of {id:x?} is pending")));
        };
        let state = ProgramState { version, bytes };
        *phase = Phase::Saved { serial, state };
        let mut worker_index = None;
        for key in self.list_keys(id) {
            if let Some(entry) = self.connections.get_mut(&key) {
                entry.input_serial = None;
                worker_index = Some(entry.worker_index);
            }
            // The worker then asks whether it can freeze.
            self.mark_dirty(key);
        }
        if let Some(index) = worker_index {
            self.workers[index].saved_units.push((id, serial));
        }
        Ok(())
    }
}
