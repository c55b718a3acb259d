//! An operator's search for connections, in pages that each take a worker little time, and the close of one.

use quic_handoff_admin_messages::{ConnectionReport, ConnectionSearch};
use quic_handoff_application::Application;
use quic_handoff_transport::{ErrorCode, TransportError};
use quic_handoff_types::{ConnectionKey, Instant};

use super::Worker;
use crate::connections::{ApplicationSession, Entry, MovingConnection, Phase, Slot};

/// The slots of one page. Each costs up to two cache misses.
const SLOTS_PER_PAGE: usize = 1024;
/// The most reports of one page. Each may restore a compact connection.
const REPORTS_PER_PAGE: usize = 32;

/// A part of a search. A connection that moves during the search can be in two pages.
pub struct Page<T> {
    /// What was found.
    pub items: Vec<T>,
    /// Where the next page starts, unless this is the last.
    pub next_cursor: Option<usize>,
}

impl<A: Application> Worker<A> {
    /// The keys of the established connections from `cursor` on, which starts at 0.
    pub fn list_keys(&self, cursor: usize) -> Page<ConnectionKey> {
        self.collect_page(cursor, SLOTS_PER_PAGE, |entry| {
            matches!(
                entry.phase,
                Phase::Running(_, ApplicationSession::Established(_))
            )
            .then_some(entry.metadata.key)
        })
    }

    /// Makes the last page of `search` include the connections that leave from now on. If every worker has
    /// started a search before the first page of any, the pages lack no connection.
    pub fn start_search(&mut self, search: ConnectionSearch) {
        self.core.table.searches.start_search(search);
    }

    /// The established connections from `cursor` on whose clients match `search`.
    pub fn find_connections(
        &mut self,
        now: Instant,
        search: ConnectionSearch,
        cursor: usize,
    ) -> Page<ConnectionReport> {
        let filter = search.filter;
        let mut page = self.collect_page(cursor, REPORTS_PER_PAGE, |entry| match &entry.phase {
            Phase::Running(connection, _) if filter.matches(connection.client_address()) => {
                self.report_entry(now, entry)
            }
            Phase::Running(..) => None,
            Phase::Suspended(suspended) => (suspended.moving.as_deref())
                .filter(|it| filter.matches(it.client_address))
                .map(|it| self.report_moving_connection(it)),
        });
        if page.next_cursor.is_none() {
            let departed = self.core.table.searches.finish_search(search);
            (page.items).extend(departed.iter().map(|it| self.report_moving_connection(it)));
        }
        page
    }

    /// Describes the connection `key`, if it is established and runs here.
    pub fn report_connection(&self, now: Instant, key: ConnectionKey) -> Option<ConnectionReport> {
        let table = &self.core.table;
        self.report_entry(now, table.get(table.find_by_key(key)?)?)
    }

    /// Closes the connection `key` with NO_ERROR, if it is established and runs here. The application can
    /// still read its acknowledged input.
    pub fn close_connection(
        &mut self,
        now: Instant,
        key: ConnectionKey,
    ) -> Option<ConnectionReport> {
        let report = self.report_connection(now, key)?;
        let error = TransportError::new(ErrorCode::NO_ERROR, "closed by the operator");
        self.access_transport(key)?.abort(now, error);
        Some(report)
    }

    fn report_entry(&self, now: Instant, entry: &Entry<A::State>) -> Option<ConnectionReport> {
        let Phase::Running(connection, ApplicationSession::Established(_)) = &entry.phase else {
            return None;
        };
        let statistics = connection.path_statistics(now);
        Some(ConnectionReport {
            key: entry.metadata.key,
            worker: self.core.id.index,
            epoch: entry.metadata.epoch,
            client_address: connection.client_address(),
            age_ms: entry.metadata.compute_age(now).as_millis() as u64,
            round_trip_time_ms: Some(statistics.round_trip_time.as_micros() as f64 / 1e3),
            sent_packets: Some(statistics.sent_packet_count),
            lost_packets: Some(statistics.lost_packet_count),
            estimated_snapshot_bytes: Some(connection.estimate_snapshot_size()),
        })
    }

    fn report_moving_connection(&self, connection: &MovingConnection) -> ConnectionReport {
        ConnectionReport {
            key: connection.key,
            worker: self.core.id.index,
            epoch: connection.epoch,
            client_address: connection.client_address,
            age_ms: connection.age.as_millis() as u64,
            round_trip_time_ms: None,
            sent_packets: None,
            lost_packets: None,
            estimated_snapshot_bytes: None,
        }
    }

    fn collect_page<T>(
        &self,
        mut cursor: usize,
        max_item_count: usize,
        select_item: impl Fn(&Entry<A::State>) -> Option<T>,
    ) -> Page<T> {
        let (table, mut items) = (&self.core.table, Vec::new());
        let slot_count = table.count_slots() as usize;
        let end = slot_count.min(cursor + SLOTS_PER_PAGE);
        while cursor < end && items.len() < max_item_count {
            items.extend(table.get(cursor as Slot).and_then(&select_item));
            cursor += 1;
        }
        Page {
            items,
            next_cursor: (cursor < slot_count).then_some(cursor),
        }
    }
}
