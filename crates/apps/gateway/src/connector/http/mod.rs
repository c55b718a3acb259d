//! The connector's side of the HTTP proxy: the channels of HTTP sessions, and their shared connections.

mod exchange;
mod pool;
mod response;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_application::{ConnectionKey, Instant, Metrics};
use quic_handoff_http3::http::StatusCode;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::exchange::Exchange;
use self::pool::Pool;
pub(super) use self::pool::get_connection_number;
use self::response::Cause;
use super::{Backend, BackendStream, Connector, Readiness, SWEEP_INTERVAL, SocketId, get_attached};
use crate::BackendRange;
use crate::protocol::{Frame, Pipe, WINDOW_SIZE};

/// Above this many unconfirmed bytes in a session, each response's window is [`RESERVED_WINDOW_SIZE`]. It
/// bounds what a client that reads nothing holds here and on its node.
const SESSION_WINDOW_SIZE: usize = 4 * WINDOW_SIZE;
/// It exceeds the node's confirmation threshold, so a response at this limit gets a frame.
const RESERVED_WINDOW_SIZE: usize = 16 << 10;
const WARNING_INTERVAL: Duration = Duration::from_secs(1);

/// Its serialized form has no sockets.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct HttpSessions<S> {
    sessions: FxHashMap<ConnectionKey, HttpSession>,
    pool: Pool<S>,
    #[serde(skip)]
    check_at: Instant,
    /// The frames of one read.
    #[serde(skip)]
    frames: Vec<u8>,
    #[serde(skip)]
    request_count: u64,
    #[serde(skip)]
    failures: Failures,
}

#[derive(Default, Serialize, Deserialize)]
struct HttpSession {
    /// By channel number.
    exchanges: FxHashMap<u64, Box<Exchange>>,
    next_number: u64,
}

#[derive(Default)]
struct Failures {
    /// Of status 502, status 504 and resets.
    counts: [u64; 3],
    unlogged: Option<(Option<SocketAddr>, Cause)>,
    next_warning_time: Instant,
}

/// What an exchange uses of its connector.
struct Resources<'a, B: Backend> {
    backend: &'a mut B,
    allowed_backends: &'a [BackendRange],
    buffer: &'a mut [u8],
    pool: &'a mut Pool<B::Stream>,
    frames: &'a mut Vec<u8>,
    failures: &'a mut Failures,
    /// The response is read until this many of its bytes are unconfirmed.
    window_size: usize,
}

impl Failures {
    /// Without a `status`, the response is reset.
    fn record(&mut self, backend: Option<SocketAddr>, status: Option<StatusCode>, cause: Cause) {
        self.counts[status.map_or(2, |it| usize::from(it == StatusCode::GATEWAY_TIMEOUT))] += 1;
        self.unlogged = Some((backend, cause));
    }
}

fn find_exchange(
    sessions: &mut FxHashMap<ConnectionKey, HttpSession>,
    id: SocketId,
) -> Option<&mut Exchange> {
    Some(sessions.get_mut(&id.key)?.exchanges.get_mut(&id.channel?)?)
}

fn schedule_exchange(key: ConnectionKey, exchange: &mut Exchange, queue: &mut VecDeque<SocketId>) {
    if !std::mem::replace(&mut exchange.is_scheduled, true) {
        let channel = Some(exchange.number);
        queue.push_back(SocketId { key, channel });
    }
}

impl<S> Default for HttpSessions<S> {
    fn default() -> Self {
        Self {
            sessions: FxHashMap::default(),
            pool: Pool::default(),
            check_at: Instant::default(),
            frames: Vec::new(),
            request_count: 0,
            failures: Failures::default(),
        }
    }
}

impl<S: BackendStream> HttpSessions<S> {
    pub fn add_session(&mut self, key: ConnectionKey) {
        self.sessions.insert(key, HttpSession::default());
    }

    pub fn remove_session(&mut self, key: ConnectionKey) {
        for exchange in self
            .sessions
            .remove(&key)
            .iter()
            .flat_map(|it| it.exchanges.values())
        {
            exchange.cancel(&mut self.pool);
        }
    }

    pub fn list_channels(&self) -> impl Iterator<Item = SocketId> {
        self.sessions.iter().flat_map(|(&key, session)| {
            let channels = session.exchanges.keys().copied().map(Some);
            channels.map(move |channel| SocketId { key, channel })
        })
    }

    pub fn find_pipe(&mut self, id: SocketId) -> Option<&mut Pipe> {
        Some(&mut find_exchange(&mut self.sessions, id)?.pipe)
    }

    /// Makes the channels with unsent output join their links' queues.
    pub fn schedule_unsent_output(&mut self, queue: &mut VecDeque<SocketId>) {
        for (key, session) in &mut self.sessions {
            for exchange in (session.exchanges.values_mut()).filter(|it| !it.pipe.is_output_sent())
            {
                schedule_exchange(*key, exchange, queue);
            }
        }
    }

    pub fn list_sockets(&self) -> impl Iterator<Item = (SocketId, &S)> {
        self.pool.list_sockets()
    }

    /// The field for the socket of the restored connection `number`.
    pub fn find_socket(&mut self, number: u64) -> Option<&mut Option<S>> {
        Some(&mut self.pool.get_mut(number)?.stream)
    }

    pub fn next_timeout(&self) -> Instant {
        match self.pool.is_empty() && self.failures.unlogged.is_none() {
            true => Instant::NEVER,
            false => self.check_at,
        }
    }

    pub fn report_metrics(&self, metrics: &mut Metrics) {
        metrics.add_counter("http_requests", "HTTP requests", &[], self.request_count);
        let help = "TCP connections opened for HTTP requests";
        metrics.add_counter("http_connections", help, &[], self.pool.opened_count);
        for (result, count) in ["502", "504", "reset"]
            .into_iter()
            .zip(self.failures.counts)
        {
            let help = "HTTP requests that their backend failed, by what the client got";
            metrics.add_counter("http_failures", help, &[("result", result)], count);
        }
    }
}

impl<B: Backend> Connector<B> {
    /// Handles a frame from the link that has the session `key`, if that is an HTTP session. Returns
    /// whether that is all there is to do.
    pub(super) fn handle_http_frame(&mut self, key: ConnectionKey, frame: Frame<'_>) -> bool {
        let Some(session) = self.http.sessions.get_mut(&key) else {
            return false;
        };
        let (pool, queue) = (&mut self.http.pool, &mut self.scheduled_channels);
        match frame {
            // A repeated number never starts a request again, even if its exchange has been removed.
            Frame::OpenChannel(number, _) => {
                if (session.next_number..u64::MAX).contains(&number) {
                    session.next_number = number + 1;
                    session
                        .exchanges
                        .insert(number, Box::new(Exchange::new(number)));
                    self.http.request_count += 1;
                }
            }
            Frame::Data(number, data) => {
                if let Some(exchange) = session.exchanges.get_mut(&number) {
                    exchange.pipe.handle_data(&data);
                    schedule_exchange(key, exchange, queue);
                }
            }
            Frame::RemoveChannel(number) => {
                if let Some(exchange) = session.exchanges.remove(&number) {
                    exchange.cancel(pool);
                }
                if session.exchanges.is_empty() {
                    session.exchanges.shrink_to(1);
                }
            }
            Frame::Attach(_, numbers) => {
                let (numbers, _) = numbers.as_chunks();
                session.exchanges.retain(|_, exchange| {
                    let is_open = numbers
                        .binary_search(&exchange.number.to_be_bytes())
                        .is_ok();
                    if is_open {
                        exchange.rewind();
                        schedule_exchange(key, exchange, queue);
                    } else {
                        exchange.cancel(pool);
                    }
                    is_open
                });
                return false;
            }
            Frame::Closing => {
                (session.exchanges.values_mut()).for_each(|it| schedule_exchange(key, it, queue));
                return false;
            }
            _ => return false,
        }
        true
    }

    pub(super) fn handle_http_readiness(&mut self, number: u64, readiness: Readiness) {
        if let Some(id) = self.http.pool.handle_readiness(number, readiness) {
            self.serve_exchange(id, false);
        }
    }

    /// Moves what is possible between the backend and the link. Returns `false` if `id` names no exchange.
    pub(super) fn serve_exchange(&mut self, id: SocketId, was_scheduled: bool) -> bool {
        let Some(mut exchange) = find_exchange(&mut self.http.sessions, id) else {
            return false;
        };
        exchange.is_scheduled &= !was_scheduled;
        let mut resources = Resources {
            backend: &mut self.backend,
            allowed_backends: &self.allowed_backends,
            buffer: &mut self.buffer,
            pool: &mut self.http.pool,
            frames: &mut self.http.frames,
            failures: &mut self.http.failures,
            window_size: RESERVED_WINDOW_SIZE,
        };
        exchange.transfer(id, &mut resources);
        let own_size = exchange.pipe.count_unconfirmed_bytes();
        if own_size >= RESERVED_WINDOW_SIZE {
            let exchanges = self.http.sessions[&id.key].exchanges.values();
            let total_size = exchanges.map(|it| it.pipe.count_unconfirmed_bytes()).sum();
            resources.window_size =
                WINDOW_SIZE.min(own_size + SESSION_WINDOW_SIZE.saturating_sub(total_size));
            exchange = find_exchange(&mut self.http.sessions, id).expect("it was just found");
            exchange.transfer(id, &mut resources);
        }
        if let Some(session) = self.sessions.get(&id.key)
            && let Some((_, output)) = get_attached(&mut self.outputs, &session.fence)
        {
            exchange.send_frames(id.key, session.is_closing, output);
        }
        true
    }

    /// Applies the timeouts of responses and of idle connections, and logs the latest failure.
    pub(super) fn check_http_timeouts(&mut self, now: Instant) {
        let http = &mut self.http;
        if now < http.next_timeout() {
            return;
        }
        http.check_at = now + SWEEP_INTERVAL;
        http.pool.close_expired_connections(now);
        for id in http.pool.list_users() {
            if let Some(exchange) = find_exchange(&mut http.sessions, id)
                && exchange.check_timeout(now, &mut http.pool, &mut http.failures)
            {
                schedule_exchange(id.key, exchange, &mut self.scheduled_channels);
            }
        }
        if now >= http.failures.next_warning_time
            && let Some((backend, cause)) = http.failures.unlogged.take()
        {
            http.failures.next_warning_time = now + WARNING_INTERVAL;
            let backend = backend.map(tracing::field::display);
            tracing::warn!(backend, cause, "an HTTP request has no valid response");
        }
    }
}
