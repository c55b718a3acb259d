//! A witness: it probes the owner before each vote. An owner gets the vote if it answers, and a replica if
//! it does not. So an owner that can send but not receive never wastes the vote.

use std::collections::BTreeMap;

use quic_handoff_routing::Incarnation;
use quic_handoff_types::{Instant, timing};

use crate::control::{Address, ControlMessage, ControlOutput, Verdict, VoteRequest};
use crate::machine::{Contender, WitnessMachine, WorkerProcess};
use crate::timing::{HALF_LIFE, MIN_PROBE_DURATION};

/// The owner has the last of these intervals for its answer to the last probe.
const PROBE_COUNT: u32 = 5;

struct Suspicion {
    request: VoteRequest,
    interval: std::time::Duration,
    sent_count: u32,
    due_at: Instant,
}

pub(crate) struct Witness {
    machine: WitnessMachine,
    suspicions: BTreeMap<WorkerProcess, Suspicion>,
    /// The processes whose replicas have lately got a vote, and when.
    replaced_processes: BTreeMap<Incarnation, Instant>,
    next_timeout: Instant,
}

impl Witness {
    pub fn new(incarnation: Incarnation) -> Self {
        Self {
            machine: WitnessMachine::new(incarnation),
            suspicions: BTreeMap::new(),
            replaced_processes: BTreeMap::new(),
            next_timeout: Instant::NEVER,
        }
    }

    pub fn handle_request(
        &mut self,
        now: Instant,
        request: VoteRequest,
        output: &mut impl ControlOutput,
    ) {
        let VoteRequest { owner, ballot, .. } = request;
        if !self.machine.is_open(owner, ballot) {
            return self.cast_vote(request, output);
        }
        if request.contender == Contender::Owner {
            return (request.reply_to).send(&ControlMessage::Probe(request), output);
        }
        // A takeover adds load to its successor. If that is why the next node is silent, the site
        // needs time more than another takeover.
        (self.replaced_processes).retain(|_, time| now - *time < HALF_LIFE);
        let others = self.replaced_processes.keys();
        let other_count = others.filter(|it| **it != owner.incarnation).count();
        let duration = MIN_PROBE_DURATION * (1 << other_count.min(8));
        self.suspicions.entry(owner).or_insert(Suspicion {
            request,
            interval: duration.min(3 * timing::MAX_STALL) / PROBE_COUNT,
            sent_count: 0,
            due_at: now,
        });
        self.next_timeout = now;
    }

    pub fn handle_probe_answer(&mut self, request: VoteRequest, output: &mut impl ControlOutput) {
        if request.contender == Contender::Owner {
            self.cast_vote(request, output);
        } else if (self.suspicions.get(&request.owner)).is_some_and(|it| it.request == request) {
            self.suspicions.remove(&request.owner);
            let vote = ControlMessage::Vote(request, Verdict::OwnerAlive);
            request.reply_to.send(&vote, output);
        }
    }

    /// Call it after the received messages. It counts probes and not time, so a pause of the witness
    /// ends no suspicion early.
    #[inline]
    pub fn poll(&mut self, now: Instant, output: &mut impl ControlOutput) {
        if now >= self.next_timeout {
            self.probe_owners(now, output);
        }
    }

    #[inline]
    pub fn next_timeout(&self) -> Instant {
        self.next_timeout
    }

    #[cold]
    fn probe_owners(&mut self, now: Instant, output: &mut impl ControlOutput) {
        let mut unanswered = Vec::new();
        for suspicion in self.suspicions.values_mut().filter(|it| it.due_at <= now) {
            let request = suspicion.request;
            if suspicion.sent_count == PROBE_COUNT {
                unanswered.push(request);
                continue;
            }
            suspicion.sent_count += 1;
            suspicion.due_at = now + suspicion.interval;
            let owner = Address {
                endpoint: request.owner_endpoint,
                worker_index: request.owner.id.index,
            };
            owner.send(&ControlMessage::Probe(request), output);
        }
        for request in unanswered {
            self.suspicions.remove(&request.owner);
            (self.replaced_processes).insert(request.owner.incarnation, now);
            self.cast_vote(request, output);
        }
        let timeouts = self.suspicions.values().map(|it| it.due_at);
        self.next_timeout = timeouts.min().unwrap_or(Instant::NEVER);
    }

    fn cast_vote(&mut self, request: VoteRequest, output: &mut impl ControlOutput) {
        let verdict =
            match (self.machine).request_vote(request.owner, request.ballot, request.contender) {
                true => Verdict::Granted,
                false => Verdict::Refused,
            };
        (request.reply_to).send(&ControlMessage::Vote(request, verdict), output);
    }
}
