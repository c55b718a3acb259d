//! The entry point of the crate: it encodes messages, and passes them to the registration and the lanes.

use quic_handoff_types::mutation::Mutation;
use quic_handoff_types::{Instant, Random, ServerId, WorkerId};

use crate::identifiers::SHARD_COUNT;
use crate::lane::{LANE_COUNT, Lane};
use crate::lookups::Lookups;
use crate::machine::RegistryMessage;
use crate::message::{Envelope, LaneMessage, Message};
use crate::registration::Registration;
use crate::repetition::RetryLimits;
use crate::{GroupId, Holder, HolderState, NameHash, Process, Resolution, Site};

/// The first bytes of the directory's peer messages.
pub const MESSAGE_PREFIX: [u8; 2] = [1, 0x40];

/// Stands for the processes that an outdated copy of the site's registry may lack. It never answers.
const UNKNOWN_PROCESS: Process = Process {
    server_id: ServerId(0),
    incarnation: 0,
};

/// One worker's part of the directory.
///
/// Call [`poll`](Self::poll) after any other method that takes `&mut self`, and at
/// [`next_timeout`](Self::next_timeout).
pub struct Directory {
    /// The pace of its retransmissions.
    pub retry_limits: RetryLimits,
    local: Holder,
    random: Random,
    worker_count: u8,
    lanes: [Lane; LANE_COUNT],
    /// How many of them are in use.
    lane_count: usize,
    lookups: Lookups,
    /// The names that the next poll asks for, each with whether the worker may create it.
    queries: Vec<(NameHash, bool)>,
    /// Only the first worker has it.
    registration: Option<Registration>,
    registration_due_at: Instant,
    /// Until then, [`Site::registered`] has every process that has taken groups without this one's consent.
    copy_end: Instant,
    /// The registry's version, whether it was registered and whether the copy was current, when the lanes last got it.
    applied_members: Option<(u32, bool, bool)>,
    /// The latest [`Message::Permit`].
    permit: u32,
    outbox: Vec<(Holder, Message)>,
    /// The polls that wait for [`Self::report_replicas`], with their lanes. Only a standby has it.
    deferred_polls: Option<Vec<(usize, Holder, RegistryMessage)>>,
}

impl Directory {
    /// Creates the directory of worker `local`, whose process has `worker_count` workers. It does
    /// nothing until it gets a [`Site`].
    pub fn new(local: Holder, worker_count: u8, random: Random) -> Self {
        Self {
            retry_limits: RetryLimits::default(),
            local,
            random,
            worker_count,
            lanes: std::array::from_fn(|_| Lane::new(local)),
            lane_count: 1,
            lookups: Lookups::default(),
            queries: Vec::new(),
            registration: None,
            registration_due_at: Instant::NEVER,
            copy_end: Instant::NEVER,
            applied_members: None,
            permit: 0,
            outbox: Vec::new(),
            deferred_polls: None,
        }
    }

    /// Replaces the view of the site. The worker should get one whenever membership changes, also
    /// by a proof of death.
    pub fn set_site(&mut self, now: Instant, site: Site) {
        let lane_count = if site.has_legacy_node { 1 } else { LANE_COUNT };
        if std::mem::replace(&mut self.lane_count, lane_count) != lane_count {
            self.lookups.withdraw_claims(&mut self.lanes);
            self.lanes[1..].iter_mut().for_each(Lane::repeat_reports);
        }
        let leaders: Vec<_> = (0..SHARD_COUNT).map(|it| site.select_leaders(it)).collect();
        let staying = site.nodes.iter().filter(|node| !node.is_drained);
        let live: std::collections::BTreeSet<_> = staying.map(|node| node.process).collect();
        let has_silent_node = site.registered.iter().any(|it| !live.contains(&it.0));
        for (index, lane) in self.lanes.iter_mut().enumerate() {
            lane.set_leaders(
                leaders.iter().map(|it| it[index]),
                live.clone(),
                has_silent_node,
            );
        }
        if self.local.index > 0 {
            return;
        }
        (self.registration_due_at, self.applied_members) = Default::default();
        match &mut self.registration {
            Some(registration) => registration.site = site,
            None => {
                let registration =
                    Registration::new(now, self.local.process, self.worker_count, site);
                self.registration = Some(registration);
            }
        }
    }

    /// Sets the time until which the latest [`Site::registered`] is complete. No recovery finishes later.
    pub fn set_copy_end(&mut self, now: Instant, copy_end: Instant) {
        self.copy_end = copy_end;
        self.apply_members(now);
    }

    /// Whether the worker may create or prepare a group.
    pub fn can_hold_groups(&self) -> bool {
        self.permit % 2 == 1
    }

    /// Whether the process is drained, and some live node does not know yet that it has left.
    pub fn is_departure_pending(&self) -> bool {
        (self.registration.as_ref()).is_some_and(Registration::is_departure_pending)
    }

    /// Records that the worker has prepared or activated `group`. Before it prepares one,
    /// [`can_hold_groups`](Self::can_hold_groups) must be true.
    pub fn hold_group(&mut self, group: GroupId, holder_state: HolderState) {
        for lane in &mut self.lanes {
            (lane.group_registry).hold_group(group, holder_state, &mut lane.outbox);
        }
    }

    /// Records that `group` has been discarded, or that its handoff from here is over.
    pub fn release_group(&mut self, group: GroupId) {
        (self.lanes.iter_mut()).for_each(|lane| lane.group_registry.release_group(group));
    }

    /// Records that `group`, which ran here, has ended.
    pub fn end_group(&mut self, group: GroupId) {
        for lane in &mut self.lanes {
            lane.group_registry.end_group(group, &mut lane.outbox);
        }
    }

    /// Makes every later recovery wait for [`report_replicas`](Self::report_replicas).
    pub fn enable_replicas(&mut self) {
        self.deferred_polls.get_or_insert_default();
    }

    /// Whether [`report_replicas`](Self::report_replicas) is due.
    #[inline]
    pub fn needs_replicas(&self) -> bool {
        (self.deferred_polls.as_ref()).is_some_and(|polls| !polls.is_empty())
    }

    /// Answers the waiting recoveries. `replicas` are all groups that the worker could take over.
    pub fn report_replicas(&mut self, now: Instant, replicas: &[GroupId]) {
        for (index, sender, poll) in self.deferred_polls.iter_mut().flat_map(std::mem::take) {
            let lane = &mut self.lanes[index];
            lane.group_registry.report_replicas(&poll, replicas);
            lane.handle_message(now, sender, &poll);
        }
    }

    /// Asks once where `name` is. It gets no answer while the site cannot tell. With `may_create`,
    /// an answer can be [`Resolution::Create`] until [`withdraw_claim`](Self::withdraw_claim).
    pub fn send_query(&mut self, name: NameHash, may_create: bool) {
        self.queries.push((name, may_create));
    }

    /// Asks once whether no group has `name`. Unlike [`Resolution::Absent`], the answer
    /// [`Resolution::AbsentSince`] names its query by `number`.
    pub fn confirm_absence(&mut self, name: NameHash, number: u64) {
        for (index, lane) in self.lanes[..self.lane_count].iter().enumerate() {
            if let Some(ballot) = lane.group_registry.get_promised_ballot(name.get_shard()) {
                let query = Message::from_lane(index, LaneMessage::AbsenceQuery(name, number));
                self.outbox.push((ballot.leader.get_first_worker(), query));
            }
        }
    }

    /// Stops offering to create `name`.
    pub fn withdraw_claim(&mut self, name: NameHash) {
        (self.queries.iter_mut()).for_each(|query| query.1 &= query.0 != name);
        self.lookups.withdraw_claim(name, &mut self.lanes);
    }

    /// The next answer to a query.
    pub fn poll_resolution(&mut self) -> Option<(NameHash, Resolution)> {
        self.lookups.resolutions.pop_front()
    }

    /// Handles a peer message that starts with [`MESSAGE_PREFIX`]. `origin` must be authenticated as
    /// a member of the site. Returns `None` if it is malformed or for another process.
    pub fn handle_message(&mut self, now: Instant, origin: WorkerId, bytes: &[u8]) -> Option<()> {
        let envelope: Envelope = postcard::from_bytes(bytes.strip_prefix(&MESSAGE_PREFIX)?).ok()?;
        let process = Process {
            server_id: origin.server_id,
            incarnation: envelope.sender_incarnation,
        };
        let index = origin.index;
        (envelope.receiver_incarnation == self.local.process.incarnation)
            .then(|| self.dispatch_message(now, Holder { process, index }, envelope.message))
    }

    /// When [`poll`](Self::poll) or [`poll_resolution`](Self::poll_resolution) has work. It can be
    /// in the past.
    #[inline]
    pub fn next_timeout(&self) -> Instant {
        match self.lookups.resolutions.is_empty() {
            true => self.get_poll_time(),
            false => Instant::default(),
        }
    }

    /// The same for [`poll`](Self::poll) alone.
    #[inline]
    pub fn get_poll_time(&self) -> Instant {
        let has_output = !self.outbox.is_empty()
            || !self.queries.is_empty()
            || self.lanes.iter().any(|lane| !lane.outbox.is_empty());
        match has_output {
            true => Instant::default(),
            false => {
                (self.lanes.iter()).fold(self.registration_due_at, |time, it| time.min(it.due_at))
            }
        }
    }

    /// Does the work that is due, and passes each message to `send`. `is_proven_dead` must never be
    /// true for a process that can run a group again.
    pub fn poll(
        &mut self,
        now: Instant,
        is_proven_dead: impl Fn(Process) -> bool,
        mut send: impl FnMut(WorkerId, &[u8]),
    ) {
        while self.get_poll_time() <= now {
            if self.registration_due_at <= now {
                self.poll_registration(now, &is_proven_dead);
            }
            for (name, may_create) in std::mem::take(&mut self.queries) {
                let may_create = may_create && self.can_hold_groups();
                let lanes = &mut self.lanes[..self.lane_count];
                (self.lookups).send_query(now, name, may_create, lanes, &mut self.random);
            }
            for (index, lane) in self.lanes.iter_mut().enumerate() {
                if index >= self.lane_count {
                    (lane.due_at, lane.outbox) = (Instant::NEVER, Vec::new());
                }
                let messages = lane
                    .poll(now, &mut self.retry_limits, &mut self.random)
                    .into_iter();
                self.outbox.extend(messages.map(|(receiver, message)| {
                    (
                        receiver,
                        Message::from_lane(index, LaneMessage::GroupRegistry(message)),
                    )
                }));
            }
            for (receiver, message) in std::mem::take(&mut self.outbox) {
                if receiver == self.local {
                    self.dispatch_message(now, receiver, message);
                } else if receiver.process != UNKNOWN_PROCESS {
                    let envelope = Envelope {
                        sender_incarnation: self.local.process.incarnation,
                        receiver_incarnation: receiver.process.incarnation,
                        message,
                    };
                    let bytes = postcard::to_extend(&envelope, MESSAGE_PREFIX.to_vec());
                    send(receiver.into(), &bytes.expect("a vector can grow"));
                }
            }
        }
    }

    fn dispatch_message(&mut self, now: Instant, sender: Holder, message: Message) {
        let is_local = sender.process == self.local.process;
        let message = match message.into_lane() {
            Ok((index, message)) => return self.handle_lane_message(now, sender, index, message),
            Err(message) => message,
        };
        match (message, &mut self.registration) {
            (Message::Permit(permit), _) if is_local && permit >= self.permit => {
                self.permit = permit;
                if !self.can_hold_groups() {
                    self.lookups.withdraw_claims(&mut self.lanes);
                }
                if self.can_hold_groups() || self.lanes[0].group_registry.is_empty() {
                    self.outbox.push((sender, Message::PermitAck(permit)));
                }
                return;
            }
            (Message::PermitAck(permit), Some(registration)) if is_local => {
                if let Some(known) =
                    (registration.acknowledged_permits).get_mut(sender.index as usize)
                {
                    *known = permit.max(*known);
                }
            }
            (Message::Hello(hello), Some(registration)) => {
                let mut welcome = registration
                    .process_registry
                    .handle_hello(sender.process, &hello);
                if !registration.may_confirm() || now >= self.copy_end {
                    welcome.remove_comparison();
                }
                self.outbox.push((sender, Message::Welcome(welcome)));
            }
            (Message::Welcome(welcome), Some(registration)) => {
                registration
                    .process_registry
                    .handle_welcome(sender.process, &welcome);
            }
            _ => return,
        }
        // The recoveries must know a new process before it learns that it is in the registry.
        self.apply_members(now);
        self.registration_due_at = Instant::default();
    }

    fn handle_lane_message(
        &mut self,
        now: Instant,
        sender: Holder,
        index: usize,
        message: LaneMessage,
    ) {
        self.apply_members(now);
        let lanes = &mut self.lanes[..self.lane_count];
        let Some(lane) = lanes.get_mut(index) else {
            return;
        };
        let resolution = match message {
            LaneMessage::GroupRegistry(poll @ RegistryMessage::Poll { shard, round, .. })
                if round.is_some() && shard < SHARD_COUNT && self.deferred_polls.is_some() =>
            {
                return (self.deferred_polls.get_or_insert_default()).push((index, sender, poll));
            }
            LaneMessage::GroupRegistry(message) => lane.handle_message(now, sender, &message),
            LaneMessage::AbsenceQuery(name, number) => {
                if let Some((ballot, _, true)) = lane.group_registry.get_recovery(name.get_shard())
                    && lane.group_registry.find_group(name).is_none()
                {
                    let answer = LaneMessage::Absence(name, number, ballot);
                    self.outbox
                        .push((sender, Message::from_lane(index, answer)));
                }
                None
            }
            // The leader of a later ballot may have granted the name.
            LaneMessage::Absence(name, number, ballot) => {
                (lane.group_registry.get_promised_ballot(name.get_shard()) == Some(ballot))
                    .then_some((name, Resolution::AbsentSince(number)))
            }
        };
        if let Some((name, resolution)) = resolution
            && let Some(group) = self
                .lookups
                .handle_resolution(index, name, resolution, lanes)
        {
            let holder_state = HolderState::Running(0);
            for lane in (self.lanes.iter_mut()).filter(|it| !it.group_registry.is_held(group)) {
                (lane.group_registry).hold_group(group, holder_state, &mut lane.outbox);
            }
        }
    }

    fn poll_registration(&mut self, now: Instant, is_proven_dead: impl Fn(Process) -> bool) {
        let Some(registration) = &mut self.registration else {
            return;
        };
        let is_dead = |process: &Process| {
            let is_silent = || !registration.site.is_member(*process);
            is_proven_dead(*process) || Mutation::SilenceProvesGroupDeath.is_active() && is_silent()
        };
        let members = registration
            .process_registry
            .members()
            .map(|(process, _)| process);
        for process in members.filter(is_dead).collect::<Vec<_>>() {
            registration.process_registry.record_death(process);
        }
        self.registration_due_at = registration.poll(
            now,
            &mut self.retry_limits,
            &mut self.random,
            &mut self.outbox,
        );
        self.apply_members(now);
    }

    /// Tells the lanes whom their recoveries must ask.
    fn apply_members(&mut self, now: Instant) {
        let Some(registration) = &self.registration else {
            return;
        };
        let process_registry = &registration.process_registry;
        let is_current = now < self.copy_end || Mutation::RecoverWithOutdatedCopy.is_active();
        let state = (
            process_registry.version(),
            process_registry.is_registered(),
            is_current,
        );
        if self.applied_members.replace(state) == Some(state) {
            return;
        }
        let members = process_registry.is_registered().then(|| {
            let unknown = (!is_current).then_some((UNKNOWN_PROCESS, 1));
            let mut members: Vec<_> = (process_registry.members())
                .chain(registration.iter_unannounced())
                .chain(unknown)
                .collect();
            members.sort_unstable();
            members
        });
        for (index, lane) in self.lanes.iter_mut().enumerate() {
            lane.set_members(members.clone().filter(|_| index < self.lane_count));
        }
    }
}
