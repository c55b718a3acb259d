//! The results of a run, which merge across threads, generators and repetitions.

mod caveats;
mod distribution;
mod rooms;
mod timeline;

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, ensure};
use quinn_proto::ConnectionError;
use serde::{Deserialize, Serialize};

use crate::{Client, Counters, Outcome};
pub use distribution::Distribution;
pub use rooms::RoomLifetimes;
pub use timeline::{Timeline, TimelineBucket};

const MAX_DISTINCT_FAILURES: usize = 20;

/// The results of a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// All connections, including those that replaced one whose lifetime ended.
    pub connection_count: u64,
    /// Connections that ended before their first reply.
    pub connect_failure_count: u64,
    /// Connections that timed out, or that the server closed or reset.
    pub lost_count: u64,
    /// Of those, the ones that a stateless reset ended.
    #[serde(default)]
    pub reset_count: u64,
    /// Connections that received wrong bytes or saw a protocol violation.
    pub violation_count: u64,
    /// Connections that an abort closed before they had verified their last byte.
    #[serde(default)]
    pub unfinished_count: u64,
    /// Whether a signal ended the run.
    #[serde(default)]
    pub is_interrupted: bool,
    /// Connections that saw more than one `server_id`.
    pub moved_count: u64,
    /// The first distinct reasons for failed connections, each with its count.
    pub failures: BTreeMap<String, u64>,
    /// Message and packet totals.
    pub counters: Counters,
    /// Packets that the generator's own sockets dropped.
    pub socket_drop_count: u64,
    /// Packets with no client's connection ID, such as stateless resets.
    pub unroutable_packet_count: u64,
    /// Each connection's largest delay in the window.
    pub stall: Stalls,
    /// The delay of each message in the window, on unimpaired connections of 15 Hz or more.
    pub delay: Distribution,
    /// How late the generator ran each timer in the window. Delays include it.
    pub lag: Distribution,
    /// How soon lost connections ended and were replaced.
    #[serde(default)]
    pub recovery: Recovery,
    /// Delay over time.
    pub timeline: Timeline,
    /// The rooms that members saw.
    #[serde(default)]
    pub rooms: RoomLifetimes,
}

/// Times from the start of the window, for lost connections of 15 Hz or more without impairment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recovery {
    /// Until the client's connection ended.
    pub told: Distribution,
    /// Until the first reply on its next connection.
    pub served: Distribution,
}

/// Stall by group of connections.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stalls {
    /// Unimpaired connections of 15 Hz or more that changed their server or failed.
    pub moved: Distribution,
    /// Unimpaired connections of 15 Hz or more that kept their server.
    pub stayed: Distribution,
    /// Unimpaired connections under 15 Hz.
    pub infrequent: Distribution,
    /// Impaired connections.
    pub impaired: Distribution,
    /// Connections of sentinel classes, which are also in one of the other groups.
    pub sentinel: Distribution,
    /// The connections of `moved` and `stayed` that did not fail, by their last `server_id`.
    pub by_last_server: BTreeMap<u32, Distribution>,
}

impl Stalls {
    /// All unimpaired connections of 15 Hz or more.
    pub fn compute_headline(&self) -> Distribution {
        let mut headline = self.moved.clone();
        headline.merge(&self.stayed);
        headline
    }
}

impl Report {
    /// Adds the results of a client that is done.
    pub fn add_client(&mut self, client: &Client) {
        let summary = client.summary();
        self.connection_count += 1;
        self.moved_count += u64::from(summary.moved_at.is_some());
        self.counters += summary.counters;
        for membership in &summary.room_memberships {
            self.rooms
                .add_period(&membership.name, membership.room_id, membership.period_us);
        }
        let failure = match &summary.outcome {
            Outcome::Open | Outcome::Completed | Outcome::Abandoned => None,
            Outcome::ConnectFailed(reason) => {
                self.connect_failure_count += 1;
                Some(format!("connect failed: {reason}"))
            }
            Outcome::Lost(reason) => {
                self.lost_count += 1;
                self.reset_count += u64::from(*reason == ConnectionError::Reset.to_string());
                Some(format!("lost: {reason}"))
            }
            Outcome::Violation(reason) => {
                self.violation_count += 1;
                Some(format!("violation: {reason}"))
            }
        };
        let has_failed = failure.is_some();
        if let Some(failure) = failure {
            self.add_failure(failure, 1);
        }
        let record_stall = |distribution: &mut Distribution| match summary.stall {
            _ if has_failed => distribution.record_infinity(),
            Some(stall) => distribution.record_duration(stall),
            None => {}
        };
        record_stall(if summary.is_impaired {
            &mut self.stall.impaired
        } else if !client.profile().is_frequent() {
            &mut self.stall.infrequent
        } else if summary.moved_at.is_some() || has_failed {
            &mut self.stall.moved
        } else {
            &mut self.stall.stayed
        });
        if let Some(&server_id) = summary.owners.last()
            && !has_failed
            && !summary.is_impaired
            && client.profile().is_frequent()
        {
            record_stall(self.stall.by_last_server.entry(server_id).or_default());
        }
        if client.profile().class.sentinel {
            record_stall(&mut self.stall.sentinel);
        }
    }

    fn add_failure(&mut self, reason: String, count: u64) {
        if self.failures.len() < MAX_DISTINCT_FAILURES || self.failures.contains_key(&reason) {
            *self.failures.entry(reason).or_default() += count;
        }
    }

    /// Adds the results of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.connection_count += other.connection_count;
        self.connect_failure_count += other.connect_failure_count;
        self.lost_count += other.lost_count;
        self.reset_count += other.reset_count;
        self.recovery.told.merge(&other.recovery.told);
        self.recovery.served.merge(&other.recovery.served);
        self.violation_count += other.violation_count;
        self.unfinished_count += other.unfinished_count;
        self.is_interrupted |= other.is_interrupted;
        self.moved_count += other.moved_count;
        for (reason, &count) in &other.failures {
            self.add_failure(reason.clone(), count);
        }
        self.counters += other.counters;
        self.socket_drop_count += other.socket_drop_count;
        self.unroutable_packet_count += other.unroutable_packet_count;
        self.stall.moved.merge(&other.stall.moved);
        self.stall.stayed.merge(&other.stall.stayed);
        self.stall.infrequent.merge(&other.stall.infrequent);
        self.stall.impaired.merge(&other.stall.impaired);
        self.stall.sentinel.merge(&other.stall.sentinel);
        for (&server_id, stall) in &other.stall.by_last_server {
            self.stall
                .by_last_server
                .entry(server_id)
                .or_default()
                .merge(stall);
        }
        self.delay.merge(&other.delay);
        self.lag.merge(&other.lag);
        self.timeline.merge(&other.timeline);
        self.rooms.merge(&other.rooms);
    }

    /// Fails if a connection could not be established, was lost, or received wrong bytes, or if a
    /// room had two copies.
    pub fn check_connections(&self) -> Result<()> {
        let failure_count = self.connect_failure_count + self.lost_count + self.violation_count;
        ensure!(
            failure_count == 0,
            "{failure_count} of {} connections failed: {}",
            self.connection_count,
            self.describe_failures()
        );
        let split_rooms = self.rooms.find_split_rooms();
        ensure!(
            split_rooms.is_empty(),
            "these rooms had two copies at once: {split_rooms:?}"
        );
        Ok(())
    }

    /// The reasons for failed connections, each with its count, on one line.
    pub fn describe_failures(&self) -> String {
        let reasons = (self.failures.iter()).map(|(reason, count)| format!("{reason} ({count})"));
        Vec::from_iter(reasons).join("; ")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let counters = &self.counters;
        writeln!(
            formatter,
            "connections        {}: {} moved, {} lost, {} with wrong bytes, {} failed to connect",
            self.connection_count,
            self.moved_count,
            self.lost_count,
            self.violation_count,
            self.connect_failure_count
        )?;
        writeln!(
            formatter,
            "verified           {} replies, {} ticks, {:.1} MB",
            counters.replies_verified,
            counters.ticks_verified,
            counters.bytes_verified as f64 / 1e6
        )?;
        writeln!(
            formatter,
            "datagrams lost     {}, and {} by injected loss",
            counters.datagrams_lost, counters.datagrams_lost_by_injection
        )?;
        if self.rooms.count_names() > 0 {
            writeln!(
                formatter,
                "rooms              {}: {} with two copies, {} failed joins",
                self.rooms.count_names(),
                self.rooms.find_split_rooms().len(),
                counters.failed_joins
            )?;
        }
        for (name, distribution) in [
            ("stall, moved", &self.stall.moved),
            ("stall, stayed", &self.stall.stayed),
            ("stall, sentinels", &self.stall.sentinel),
            ("stall, under 15 Hz", &self.stall.infrequent),
            ("stall, impaired", &self.stall.impaired),
            ("message delay", &self.delay),
            ("generator lag", &self.lag),
        ] {
            if distribution.count() > 0 {
                writeln!(formatter, "{name:18} {distribution}")?;
            }
        }
        if self.socket_drop_count > 0 {
            writeln!(
                formatter,
                "generator drops    {} packets",
                self.socket_drop_count
            )?;
        }
        for (reason, count) in &self.failures {
            writeln!(
                formatter,
                "failure            {count} x {}",
                reason.escape_debug()
            )?;
        }
        for caveat in self.list_caveats() {
            writeln!(formatter, "caveat             {caveat}")?;
        }
        Ok(())
    }
}
