//! Keeps the connections that leave a worker during an operator's search. Their target may have been
//! searched before they arrive.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_admin_messages::{ConnectionSearch, MAX_REPORT_COUNT};
use quic_handoff_types::ConnectionKey;

/// Bounds the memory of the searches that are never finished.
const MAX_SEARCH_COUNT: usize = 16;

/// An established connection at the time of its freeze.
#[derive(Clone, Copy)]
pub(crate) struct MovingConnection {
    pub(crate) key: ConnectionKey,
    pub(crate) epoch: u64,
    pub(crate) client_address: SocketAddr,
    pub(crate) age: Duration,
}

/// The unfinished searches, oldest first, each with the matching connections that have left since its start.
#[derive(Default)]
pub(crate) struct Searches(VecDeque<(ConnectionSearch, Vec<MovingConnection>)>);

impl Searches {
    pub(crate) fn start_search(&mut self, search: ConnectionSearch) {
        if self.0.len() == MAX_SEARCH_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((search, Vec::new()));
    }

    pub(super) fn record_departure(&mut self, connection: &MovingConnection) {
        for (search, departed) in &mut self.0 {
            if search.filter.matches(connection.client_address) && departed.len() < MAX_REPORT_COUNT
            {
                departed.push(*connection);
            }
        }
    }

    /// Returns the connections that have left since the start of `search`.
    pub(crate) fn finish_search(&mut self, search: ConnectionSearch) -> Vec<MovingConnection> {
        let index = self.0.iter().position(|it| it.0 == search);
        (index.and_then(|it| self.0.remove(it))).map_or_else(Vec::new, |it| it.1)
    }
}
