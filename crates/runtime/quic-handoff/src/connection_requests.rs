//! The admin requests about connections, which the workers answer.

use std::sync::mpsc::Sender;

use quic_handoff_admin::{ConnectionReport, ConnectionSearch, MAX_REPORT_COUNT};
use quic_handoff_types::ConnectionKey;
use quic_handoff_worker::Page;

use crate::mailbox::Mailbox;
use crate::shared::{Shared, THREAD_TIMEOUT};
use crate::worker::{Inspection, Message, PageRequest};

/// The most keys that fit in a response.
const MAX_KEY_COUNT: usize = 100_000;

pub(crate) fn list_keys(shared: &Shared, limit: usize) -> Option<Vec<ConnectionKey>> {
    collect_pages(shared, limit.min(MAX_KEY_COUNT), PageRequest::Keys)
}

pub(crate) fn find_connections(
    shared: &Shared,
    search: ConnectionSearch,
    limit: usize,
) -> Option<Vec<ConnectionReport>> {
    let create_request = |reply| PageRequest::Reports(search, reply);
    collect_pages(shared, limit.min(MAX_REPORT_COUNT), create_request)
}

/// Asks all workers at once, each for one page after another. Returns `None` if a worker does not reply.
fn collect_pages<T>(
    shared: &Shared,
    limit: usize,
    create_request: impl Fn(Sender<Page<T>>) -> PageRequest,
) -> Option<Vec<T>> {
    let request_page = |worker: &Mailbox<Message>, cursor| {
        let (sender, receiver) = std::sync::mpsc::channel();
        worker.post(Message::GetPage(cursor, create_request(sender)));
        receiver
    };
    let workers = shared.workers.iter();
    let mut requests =
        std::collections::VecDeque::from_iter(workers.map(|it| (it, request_page(it, 0))));
    let mut items = Vec::new();
    while let Some((worker, receiver)) = requests.pop_front().filter(|_| items.len() < limit) {
        let page = receiver.recv_timeout(THREAD_TIMEOUT).ok()?;
        items.extend(page.items);
        requests.extend(
            page.next_cursor
                .map(|it| (worker, request_page(worker, it))),
        );
    }
    items.truncate(limit);
    Some(items)
}

/// Asks each worker until one has an answer. Returns `None` if a worker does not reply.
pub(crate) fn search_workers<T>(
    shared: &Shared,
    create_message: impl Fn(Sender<Option<T>>) -> Message,
) -> Option<Option<T>> {
    let workers = shared.workers.iter();
    let mut replies = workers.map(|worker| worker.call(THREAD_TIMEOUT, &create_message));
    replies
        .find(|reply| !matches!(reply, Some(None)))
        .unwrap_or(Some(None))
}

/// A snapshot's JSON form gives only the length of secrets and payloads.
pub(crate) fn describe_connection(inspection: Inspection) -> serde_json::Value {
    let mut description = serde_json::json!(inspection.report);
    description["key"] = inspection.report.key.to_string().into();
    description["snapshot"] = serde_json::json!(inspection.snapshot);
    description
}
