use std::fmt;

use serde::{Deserialize, Serialize};

/// What a [`Verdict`] is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Promise {
    /// Stream bytes reach the application in order, exactly once; none acknowledged is lost.
    P1,
    /// No key and packet number pair appears twice.
    P2,
    /// At most one machine sends for a connection at any instant.
    P3,
    /// A connection is lost only with its owner, and never corrupted.
    P4,
    /// A planned drain stalls no connection over 300 ms, and ends within 10 s.
    P5,
    /// Packets that reach the old owner are neither dropped nor answered with a reset.
    P6,
    /// The histories are complete enough to check the promises.
    Evidence,
}

impl Promise {
    const ALL: [Self; 7] = [
        Self::P1,
        Self::P2,
        Self::P3,
        Self::P4,
        Self::P5,
        Self::P6,
        Self::Evidence,
    ];
}

/// One counterexample.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Violation {
    /// When it happened, on the histories' clock.
    pub time_us: u64,
    /// What was observed.
    pub description: String,
}

/// The result for one promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// The promise.
    pub promise: Promise,
    /// Violations found. Each check reports at most one for a connection.
    pub violation_count: u64,
    /// The earliest violation.
    pub first_violation: Option<Violation>,
}

impl Verdict {
    fn add_violations(&mut self, count: u64, first: Option<Violation>) {
        self.violation_count += count;
        self.first_violation = self.first_violation.take().into_iter().chain(first).min();
    }
}

/// Declares [`Counts`] with the function that merges each field.
macro_rules! declare_counts {
    ($($(#[$doc:meta])* $field:ident: $merge:ident,)*) => {
        /// How much was checked, and the extremes that were seen.
        #[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct Counts {
            $($(#[$doc])* pub $field: u64,)*
        }

        impl Counts {
            /// Adds the counts of another part of the run, or of another run.
            pub fn merge(&mut self, other: &Self) {
                $(self.$field = self.$field.$merge(other.$field);)*
            }
        }
    };
}

declare_counts! {
    /// Connections that clients opened.
    connections: saturating_add,
    /// Datagrams recorded, in both directions.
    datagrams: saturating_add,
    /// Packets from nodes that were decrypted.
    server_packets: saturating_add,
    /// Key generations after the first that nodes sent with.
    key_updates: saturating_add,
    /// Changes of a connection's sending node.
    owner_changes: saturating_add,
    /// Connections whose sending node changed before their handshake was confirmed.
    moved_handshakes: saturating_add,
    /// Stream bytes that applications got.
    stream_bytes: saturating_add,
    /// Replies that clients verified.
    replies: saturating_add,
    /// Replies whose delay was checked against the stall limit.
    timed_replies: saturating_add,
    /// Packets of impaired clients for which the time until a node's next packet was checked instead.
    timed_packets: saturating_add,
    /// Client packets that reached a draining node or one that was not the owner.
    redirected_packets: saturating_add,
    /// Those of them that were never acknowledged, which a fault explains.
    packets_lost_to_faults: saturating_add,
    /// Connections that died with their owner.
    lost_with_owner: saturating_add,
    /// Connections that died with a target that may have been prepared to own them.
    lost_in_doubt: saturating_add,
    /// Connections that died with the node that they were moving to, to join a group.
    lost_joining: saturating_add,
    /// Surviving connections whose stall over the limit only such a target explains.
    stalled_in_doubt: saturating_add,
    /// Connections with a dropped packet that only such a target explains.
    dropped_in_doubt: saturating_add,
    /// Handshakes that a node refused, or that a fault interrupted.
    failed_handshakes: saturating_add,
    /// The largest delay of a timed reply.
    max_stall_us: max,
    /// The longest complete drain.
    max_drain_us: max,
    /// The most bytes above a connection's earlier pace in a new owner's first millisecond.
    max_restart_burst_bytes: max,
}

/// The verdicts on one run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// A verdict for each [`Promise`], in order.
    pub verdicts: [Verdict; 7],
    /// How much was checked.
    pub counts: Counts,
}

impl Default for Report {
    fn default() -> Self {
        Self {
            verdicts: Promise::ALL.map(|promise| Verdict {
                promise,
                violation_count: 0,
                first_violation: None,
            }),
            counts: Counts::default(),
        }
    }
}

impl Report {
    /// Whether every promise held, on complete evidence.
    pub fn is_passed(&self) -> bool {
        self.list_violated().is_empty()
    }

    /// The promises that have a counterexample.
    pub fn list_violated(&self) -> Vec<Promise> {
        let is_violated = |verdict: &&Verdict| verdict.violation_count > 0;
        let violated = self.verdicts.iter().filter(is_violated);
        violated.map(|verdict| verdict.promise).collect()
    }

    /// Adds the verdicts and counts of another part of the run, or of another run.
    pub fn merge(&mut self, other: Self) {
        self.counts.merge(&other.counts);
        for (verdict, other) in self.verdicts.iter_mut().zip(other.verdicts) {
            verdict.add_violations(other.violation_count, other.first_violation);
        }
    }

    pub(crate) fn add_violation(&mut self, promise: Promise, time_us: u64, description: String) {
        let violation = Violation {
            time_us,
            description,
        };
        self.verdicts[promise as usize].add_violations(1, Some(violation));
    }

    fn describe_coverage(&self, promise: Promise) -> String {
        let counts = &self.counts;
        match promise {
            Promise::P1 => format!(
                "exactly-once delivery: {} stream bytes, {} replies",
                counts.stream_bytes, counts.replies
            ),
            Promise::P2 => format!(
                "unique packet numbers: {} packets, {} key updates",
                counts.server_packets, counts.key_updates
            ),
            Promise::P3 => format!(
                "one sender: {} owner changes, {} moved handshakes",
                counts.owner_changes, counts.moved_handshakes
            ),
            Promise::P4 => format!(
                "safe failure: {} connections lost with their owner, {} in doubt, {} failed handshakes",
                counts.lost_with_owner,
                counts.lost_in_doubt + counts.lost_joining,
                counts.failed_handshakes
            ),
            Promise::P5 => format!(
                "bounded stall: at most {:.1} ms over {} replies, {} packets of impaired clients, longest drain {} ms",
                counts.max_stall_us as f64 / 1000.0,
                counts.timed_replies,
                counts.timed_packets,
                counts.max_drain_us / 1000
            ),
            Promise::P6 => format!(
                "no drop or reset: {} packets at an old owner, {} lost to faults",
                counts.redirected_packets, counts.packets_lost_to_faults
            ),
            Promise::Evidence => format!(
                "complete histories: {} connections, {} datagrams",
                counts.connections, counts.datagrams
            ),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for verdict in &self.verdicts {
            let name = format!("{:?}", verdict.promise);
            let result = match verdict.violation_count {
                0 => "pass",
                _ => "FAIL",
            };
            let coverage = self.describe_coverage(verdict.promise);
            writeln!(formatter, "{name:8} {result}  {coverage}")?;
            if let Some(first) = &verdict.first_violation {
                writeln!(
                    formatter,
                    "{:15}first of {}, at {} us: {}",
                    "", verdict.violation_count, first.time_us, first.description
                )?;
            }
        }
        Ok(())
    }
}
