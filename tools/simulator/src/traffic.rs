//! Counts what clients and members send in each second.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use quic_handoff_load::Sample;
use quic_handoff_routing::Channel;
use quic_handoff_types::{Instant, Purpose, PurposeCounts};
use rustc_hash::FxHashMap;

use crate::Member;

const USUAL_LOAD_SECONDS: usize = 3;

/// The traffic of each second, from the time at which all initial clients have connected.
#[derive(Clone, Debug, Default)]
pub struct Traffic(pub Vec<TrafficSample>);

/// The traffic of one second.
#[derive(Clone, Copy, Debug, Default)]
pub struct TrafficSample {
    /// The packets that clients sent.
    pub client_packets: u64,
    /// What nodes sent.
    pub nodes: SentDatagrams,
    /// The packets and records that their workers reported, by purpose.
    pub purposes: PurposeCounts,
    /// What routers sent.
    pub routers: SentDatagrams,
    /// The datagrams that a full queue or a policer dropped.
    pub overflow_drops: u64,
    /// The messages that clients scheduled in this second, and that were answered.
    pub reply_count: u64,
    /// The largest delay of those.
    pub max_delay: Duration,
}

/// The datagrams that the members of one role sent, by destination.
#[derive(Clone, Copy, Debug, Default)]
pub struct SentDatagrams {
    /// To clients.
    pub client: u64,
    /// To tunnel sockets.
    pub tunnel: u64,
    /// To handoff sockets.
    pub handoff: u64,
    /// To control sockets: heartbeats, link checks and survivor queries.
    pub control: u64,
    /// The bytes of those to control sockets.
    pub control_bytes: u64,
}

impl TrafficSample {
    /// The datagrams between members.
    pub fn count_site_datagrams(&self) -> u64 {
        let senders = [self.nodes, self.routers].into_iter();
        senders.map(|it| it.tunnel + it.handoff + it.control).sum()
    }

    /// The packets between clients and the site, in both directions.
    pub fn count_client_packets(&self) -> u64 {
        self.client_packets + self.nodes.client + self.routers.client
    }
}

impl fmt::Display for Traffic {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "second  clients | nodes:client   tunnel  handoff  control       kB \
             | routers:client   tunnel  handoff  control       kB |  dropped  replies delay_ms"
        )?;
        for (second, sample) in self.0.iter().enumerate() {
            write!(formatter, "{second:6} {:8}", sample.client_packets)?;
            for (sent, width) in [(sample.nodes, 12), (sample.routers, 14)] {
                write!(formatter, " | {:width$}", sent.client)?;
                let control_kb = sent.control_bytes / 1000;
                for count in [sent.tunnel, sent.handoff, sent.control, control_kb] {
                    write!(formatter, " {count:8}")?;
                }
            }
            let delay_ms = sample.max_delay.as_millis();
            let (drops, replies) = (sample.overflow_drops, sample.reply_count);
            writeln!(formatter, " | {drops:8} {replies:8} {delay_ms:8}")?;
        }
        write!(formatter, "second")?;
        let is_used = |purpose: &&Purpose| self.0.iter().any(|it| it.purposes[**purpose] > 0);
        let purposes = Purpose::ALL.iter().filter(is_used);
        (purposes.clone()).try_for_each(|purpose| write!(formatter, " {:>8}", purpose.name()))?;
        for (second, sample) in self.0.iter().enumerate() {
            write!(formatter, "\n{second:6}")?;
            for &purpose in purposes.clone() {
                let width = purpose.name().len().max(8);
                write!(formatter, " {:width$}", sample.purposes[purpose])?;
            }
        }
        writeln!(formatter)
    }
}

/// The datagrams that one member has sent, and those that were sent to it.
#[derive(Clone, Copy, Default)]
pub(crate) struct MemberLoad {
    pub site_datagrams: u64,
    /// The part of `site_datagrams` that no worker handles.
    pub control_datagrams: u64,
    pub client_packets: u64,
}

#[derive(Default)]
pub(crate) struct TrafficMeter {
    start_time: Instant,
    pub traffic: Traffic,
    /// The loads of each second.
    member_loads: Vec<FxHashMap<Member, MemberLoad>>,
}

impl TrafficMeter {
    pub(crate) fn new(start_time: Instant) -> Self {
        Self {
            start_time,
            ..Self::default()
        }
    }

    pub(crate) fn get_sample(&mut self, time: Instant) -> &mut TrafficSample {
        get_element(&mut self.traffic.0, time - self.start_time)
    }

    fn get_load(&mut self, now: Instant, member: Member) -> &mut MemberLoad {
        let loads = get_element(&mut self.member_loads, now - self.start_time);
        loads.entry(member).or_default()
    }

    /// The mean of `get_count` for each member and second, over the last [`USUAL_LOAD_SECONDS`].
    pub(crate) fn compute_usual_rates(
        &self,
        now: Instant,
        get_count: fn(&MemberLoad) -> u64,
    ) -> BTreeMap<Member, f64> {
        let end = (now - self.start_time).as_secs() as usize;
        let start = (end.checked_sub(USUAL_LOAD_SECONDS))
            .expect("a capacity limit follows the period that defines the usual load");
        let mut rates = BTreeMap::new();
        for (&member, load) in self.member_loads[start..end].iter().flatten() {
            *rates.entry(member).or_default() += get_count(load) as f64 / USUAL_LOAD_SECONDS as f64;
        }
        rates
    }

    fn get_sent(&mut self, now: Instant, sender: Member) -> &mut SentDatagrams {
        let sample = self.get_sample(now);
        match sender {
            Member::Node(_) => &mut sample.nodes,
            Member::Router(_) => &mut sample.routers,
        }
    }

    pub(crate) fn record_packet_from_client(&mut self, now: Instant, receiver: Member) {
        self.get_sample(now).client_packets += 1;
        self.get_load(now, receiver).client_packets += 1;
    }

    pub(crate) fn record_packet_to_client(&mut self, now: Instant, sender: Member) {
        self.get_sent(now, sender).client += 1;
        self.get_load(now, sender).client_packets += 1;
    }

    pub(crate) fn record_site_datagram(
        &mut self,
        now: Instant,
        (sender, receiver): (Member, Member),
        channel: Channel,
        length: usize,
    ) {
        let sent = self.get_sent(now, sender);
        match channel {
            Channel::Tunnel => sent.tunnel += 1,
            Channel::Handoff => sent.handoff += 1,
            Channel::Control => {
                sent.control += 1;
                sent.control_bytes += length as u64;
            }
        }
        for member in [sender, receiver] {
            let load = self.get_load(now, member);
            load.site_datagrams += 1;
            load.control_datagrams += u64::from(channel == Channel::Control);
        }
    }

    pub(crate) fn record_overflow(&mut self, now: Instant) {
        self.get_sample(now).overflow_drops += 1;
    }

    pub(crate) fn record_reply(&mut self, reply: Sample) {
        if reply.scheduled_at >= self.start_time {
            let sample = self.get_sample(reply.scheduled_at);
            sample.reply_count += 1;
            sample.max_delay = sample.max_delay.max(reply.delay);
        }
    }
}

/// The element of `seconds` for the time `elapsed`, which is added if it is missing.
fn get_element<T: Default>(seconds: &mut Vec<T>, elapsed: Duration) -> &mut T {
    let index = elapsed.as_secs() as usize;
    if seconds.len() <= index {
        seconds.resize_with(index + 1, T::default);
    }
    &mut seconds[index]
}
