//! Checks what one member receives during one membership in a room.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use quic_handoff_rooms::protocol::{MemberId, RoomEvent};

use super::payload::PayloadHeader;
use crate::client::recorder::Violation;

/// How many events are remembered, to compare them with what other members received.
const REMEMBERED_EVENT_COUNT: usize = 64;
/// A longer gap in a speaker's frames fails the connection, which bounds its memory.
const MAX_VOICE_GAP: u32 = 100_000;

pub(super) struct MembershipVerifier {
    pub room_id: u64,
    pub member_id: MemberId,
    /// Once set, a frame that is missing may have reached the room after this member left.
    pub is_leaving: bool,
    /// When the member sent its JOIN. Frames from before that may have passed the room without it.
    join_request_us: u64,
    /// When JOINED arrived. Every frame from after that has reached the room with this member in it.
    pub joined_us: u64,
    members: BTreeSet<MemberId>,
    /// The members that have sent something, or that joined after this one.
    senders: BTreeMap<MemberId, Sender>,
    /// The sequence number and the CRC-32 of the latest events.
    events: VecDeque<(u64, u32)>,
    missing_frames: BTreeMap<(MemberId, u32), GapCause>,
}

#[derive(Default)]
struct Sender {
    next_chat_index: Option<u32>,
    /// The frames that have arrived or are in `missing_frames`.
    voice_range: Option<std::ops::Range<u32>>,
    /// The first frame that is known to follow this member's join. An earlier one may have passed the
    /// room before that join, even if it has overtaken a payload that passed after it.
    first_due_index: Option<u32>,
    /// The index and `scheduled_us` of the last received frame that was scheduled before JOINED arrived.
    early_frame: Option<(u32, u64)>,
    /// The same of the latest received frame that was scheduled after that.
    latest_frame: Option<(u32, u64)>,
    /// The shortest interval between two consecutive frames. A silence only lengthens an interval.
    period_us: Option<u64>,
    /// What it means if one of its frames is missing.
    gap_cause: GapCause,
}

impl Sender {
    fn record_frame_time(&mut self, header: &PayloadHeader, joined_us: u64) {
        let frame = (header.index, header.scheduled_us);
        if header.scheduled_us < joined_us {
            self.early_frame = self.early_frame.max(Some(frame));
        } else if let Some((index, scheduled_us)) = self.latest_frame.replace(frame)
            && header.index.checked_sub(index) == Some(1)
        {
            let interval_us = header.scheduled_us.saturating_sub(scheduled_us);
            self.period_us = Some(interval_us.min(self.period_us.unwrap_or(u64::MAX)));
        }
    }

    /// Whether frame `index` is known to follow the join of a member that got JOINED at `joined_us`.
    fn is_frame_due(&self, index: u32, joined_us: u64) -> bool {
        let compute_earliest_time = || {
            let (early_index, scheduled_us) = self.early_frame?;
            let frame_count = u64::from(index.checked_sub(early_index)?);
            scheduled_us.checked_add(self.period_us?.checked_mul(frame_count)?)
        };
        self.first_due_index.is_some_and(|first| index >= first)
            || compute_earliest_time().is_some_and(|time_us| time_us >= joined_us)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum GapCause {
    #[default]
    Lost,
    SenderIsImpaired,
    NoticedWhileLeaving,
}

impl MembershipVerifier {
    pub fn new(
        room_id: u64,
        member_id: MemberId,
        members: Vec<MemberId>,
        join_request_us: u64,
        joined_us: u64,
    ) -> Self {
        Self {
            room_id,
            member_id,
            is_leaving: false,
            join_request_us,
            joined_us,
            members: members.into_iter().collect(),
            senders: BTreeMap::new(),
            events: VecDeque::new(),
            missing_frames: BTreeMap::new(),
        }
    }

    pub fn get_latest_event(&self) -> Option<(u64, u32)> {
        self.events.back().copied()
    }

    /// How many of its own chat messages the member has received.
    pub fn count_own_chats(&self) -> u32 {
        let sender = self.senders.get(&self.member_id);
        sender
            .and_then(|sender| sender.next_chat_index)
            .unwrap_or(0)
    }

    /// Verifies the event that was encoded as `frame`. Returns the header of a chat message.
    pub fn verify_event(
        &mut self,
        sequence: u64,
        member_id: MemberId,
        event: RoomEvent<'_>,
        frame: &[u8],
    ) -> Result<Option<PayloadHeader>, Violation> {
        match self.get_latest_event() {
            Some((latest, _)) if sequence != latest + 1 => {
                return Err(format!("room event {sequence} follows event {latest}"));
            }
            None if (member_id, event) != (self.member_id, RoomEvent::MemberJoined) => {
                return Err("the first room event is not the member's own join".into());
            }
            _ => {}
        }
        if self.events.len() == REMEMBERED_EVENT_COUNT {
            self.events.pop_front();
        }
        self.events.push_back((sequence, crc32fast::hash(frame)));
        let is_consistent = match event {
            RoomEvent::MemberJoined => self.members.insert(member_id),
            RoomEvent::MemberLeft => self.members.remove(&member_id),
            RoomEvent::Chat(_) => self.members.contains(&member_id),
        };
        if !is_consistent {
            return Err(format!(
                "room event {sequence} contradicts the list of members"
            ));
        }
        match event {
            RoomEvent::MemberJoined => {
                let sender = self.senders.entry(member_id).or_default();
                (sender.next_chat_index, sender.first_due_index) = (Some(0), Some(0));
                // A frame that overtook this event has started the range. All earlier ones are due too.
                let range = sender.voice_range.get_or_insert(0..0);
                for index in 0..std::mem::take(&mut range.start) {
                    self.missing_frames
                        .insert((member_id, index), sender.gap_cause);
                }
                Ok(None)
            }
            RoomEvent::MemberLeft => Ok(None),
            RoomEvent::Chat(payload) => self.verify_chat(member_id, payload).map(Some),
        }
    }

    fn verify_chat(
        &mut self,
        member_id: MemberId,
        payload: &[u8],
    ) -> Result<PayloadHeader, Violation> {
        let header = PayloadHeader::decode_payload(payload)?;
        if header.room_id != self.room_id {
            return Err("a chat message is from another room".into());
        }
        let sender = self.senders.entry(member_id).or_default();
        match sender.next_chat_index.replace(header.index + 1) {
            Some(expected) if expected != header.index => {
                return Err(format!(
                    "a member's chat message {} came in place of {expected}",
                    header.index
                ));
            }
            _ => {}
        }
        let (sequence, crc) = header.latest_event;
        if (self.events.iter()).any(|event| event.0 == sequence && event.1 != crc) {
            return Err(format!(
                "another member received a different room event {sequence}"
            ));
        }
        if member_id != self.member_id && header.scheduled_us >= self.join_request_us {
            self.expect_frames(member_id, header.voice_count, &header)?;
        }
        Ok(header)
    }

    /// Verifies a frame of this room that was sent after this member had asked to join.
    pub fn verify_voice(
        &mut self,
        member_id: MemberId,
        header: &PayloadHeader,
    ) -> Result<(), Violation> {
        if member_id == self.member_id {
            return Err("a speaker received its own voice frame".into());
        }
        let joined_us = self.joined_us;
        let sender = self.get_sender(member_id, header);
        sender.record_frame_time(header, joined_us);
        let range = sender.voice_range.get_or_insert(header.index..header.index);
        // The frames around an earlier member's first one may have passed before the join.
        if header.index < range.start {
            range.start -= u32::from(header.index + 1 == range.start);
            return Ok(());
        }
        if header.index == range.end {
            range.end += 1;
            return Ok(());
        }
        self.expect_frames(member_id, header.index + 1, header)?;
        match self.missing_frames.remove(&(member_id, header.index)) {
            Some(_) => Ok(()),
            None => Err(format!("voice frame {} arrived twice", header.index)),
        }
    }

    /// Notes that the speaker has sent `count` frames.
    fn expect_frames(
        &mut self,
        member_id: MemberId,
        count: u32,
        header: &PayloadHeader,
    ) -> Result<(), Violation> {
        let sender = self.get_sender(member_id, header);
        let range = sender.voice_range.get_or_insert(count..count);
        if count.saturating_sub(range.end) > MAX_VOICE_GAP {
            return Err(format!(
                "a speaker's frames jump from {} to {count}",
                range.end
            ));
        }
        let (indices, gap_cause) = (range.end..count, sender.gap_cause);
        range.end = range.end.max(count);
        self.missing_frames
            .extend(indices.map(|index| ((member_id, index), gap_cause)));
        Ok(())
    }

    fn get_sender(&mut self, member_id: MemberId, header: &PayloadHeader) -> &mut Sender {
        let sender = self.senders.entry(member_id).or_default();
        sender.gap_cause = match (self.is_leaving, header.is_impaired) {
            (true, _) => GapCause::NoticedWhileLeaving,
            (_, true) => GapCause::SenderIsImpaired,
            _ => GapCause::Lost,
        };
        if header.scheduled_us >= self.joined_us {
            let index = sender.first_due_index.get_or_insert(header.voice_count);
            *index = header.voice_count.min(*index);
        }
        sender
    }

    /// The frames that never arrived: those of unimpaired speakers, and those of impaired ones.
    pub fn count_lost_frames(&self) -> (u64, u64) {
        let is_due = |&(member_id, index): &(MemberId, u32)| {
            self.senders[&member_id].is_frame_due(index, self.joined_us)
        };
        let count = |expected| {
            self.missing_frames
                .iter()
                .filter(|&(frame, &cause)| cause == expected && is_due(frame))
                .count() as u64
        };
        (count(GapCause::Lost), count(GapCause::SenderIsImpaired))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const JOINED_US: u64 = 100;

    /// Member 2, who has joined after member 1 and before member 3.
    fn create_verifier() -> MembershipVerifier {
        let mut verifier = MembershipVerifier::new(7, 2, vec![1], 0, JOINED_US);
        for (sequence, member_id) in [(5, 2), (6, 3)] {
            (verifier.verify_event(sequence, member_id, RoomEvent::MemberJoined, b"join")).unwrap();
        }
        verifier
    }

    fn create_header(index: u32) -> PayloadHeader {
        PayloadHeader {
            room_id: 7,
            index,
            ..PayloadHeader::default()
        }
    }

    #[test]
    fn skipped_repeated_foreign_and_reordered_chat_is_a_violation() {
        let verify = |sequence, member_id, header: PayloadHeader| {
            let payload = header.encode_payload(50);
            create_verifier().verify_event(sequence, member_id, RoomEvent::Chat(&payload), b"")
        };
        assert!(verify(7, 3, create_header(0)).is_ok());
        for (sequence, member_id, header) in [
            (8, 3, create_header(0)),
            (6, 3, create_header(0)),
            (7, 9, create_header(0)),
            (7, 3, create_header(1)),
            (
                7,
                3,
                PayloadHeader {
                    room_id: 8,
                    ..create_header(0)
                },
            ),
            (
                7,
                3,
                PayloadHeader {
                    latest_event: (6, 1),
                    ..create_header(0)
                },
            ),
        ] {
            assert!(
                verify(sequence, member_id, header).is_err(),
                "{sequence} {member_id} {header:?}"
            );
        }
    }

    /// Frame 6 overtakes frame 5, and passes the room between the member's JOIN and its join.
    #[test]
    fn frame_that_may_have_passed_before_the_join_is_not_lost_but_a_later_one_is() {
        let mut verifier = create_verifier();
        for (index, scheduled_us, lost_count) in [(5, 10, 0), (7, JOINED_US, 0), (9, 200, 1)] {
            let header = PayloadHeader {
                scheduled_us,
                voice_count: index,
                ..create_header(index)
            };
            verifier.verify_voice(1, &header).unwrap();
            assert_eq!(verifier.count_lost_frames(), (lost_count, 0), "{index}");
        }
    }

    /// The period is 20 µs, so frames 6 to 9 may precede JOINED. The gap may also contain a silence.
    #[test]
    fn gap_that_begins_before_joined_is_lost_from_its_first_frame_after_joined() {
        for silence_us in [0, 5_000] {
            let mut verifier = create_verifier();
            let later_frames = [(55, 1_010), (56, 1_030), (57, 9_000)];
            let later_frames = later_frames.map(|(index, time_us)| (index, time_us + silence_us));
            for (index, scheduled_us) in [(5, 10)].into_iter().chain(later_frames) {
                let header = PayloadHeader {
                    scheduled_us,
                    voice_count: index,
                    ..create_header(index)
                };
                verifier.verify_voice(1, &header).unwrap();
            }
            assert_eq!(verifier.count_lost_frames(), (45, 0), "{silence_us}");
        }
    }

    #[test]
    fn first_middle_and_last_voice_frames_count_as_lost_and_a_repeated_one_is_a_violation() {
        let mut verifier = create_verifier();
        for index in [1, 4, 2] {
            verifier.verify_voice(3, &create_header(index)).unwrap();
        }
        let payload = PayloadHeader {
            voice_count: 6,
            ..create_header(0)
        }
        .encode_payload(50);
        verifier
            .verify_event(7, 3, RoomEvent::Chat(&payload), b"")
            .unwrap();
        assert_eq!(verifier.count_lost_frames(), (3, 0));
        assert!(verifier.verify_voice(3, &create_header(2)).is_err());
    }
}
