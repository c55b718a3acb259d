//! Authenticates site datagrams and iterates their records.

use std::collections::VecDeque;
use std::sync::Arc;

use quic_handoff_types::{Instant, ReplayWindow};
use rustc_hash::FxHashMap;

use super::envelope::{EnvelopeHeader, HEADER_LENGTH, ReceiverId, SessionKey, TAG_LENGTH};
use super::reassembly::Reassembler;
use super::record::{TYPE_FRAGMENT, decode_body, split_record};
use super::{Congestion, RecordHeader, SESSION_SWEEP_INTERVAL, SiteKeyring};
use crate::{Channel, Incarnation};

/// The most idle sessions whose highest sequence number is remembered.
const MAX_RETIRED_SESSIONS: usize = 16_384;

/// Why a site datagram was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    /// The datagram is truncated or has another format version.
    #[error("the site datagram is truncated or has an unknown format version")]
    Malformed,
    /// The keyring lacks the sender's key.
    #[error("the site datagram names key ID {0}, which is not in the site keyring")]
    UnknownKey(u8),
    /// The tag is wrong: another key, another receiver, or modified content.
    #[error("the site datagram is not authentic, or is addressed to another process")]
    NotAuthentic,
    /// The datagram was accepted before, or is too old to tell.
    #[error("the site datagram with sequence number {0} is a replay")]
    Replayed(u32),
}

struct InboundSession {
    key_id: u8,
    key: SessionKey,
    window: ReplayWindow,
    is_recently_used: bool,
}

/// The receiving half of one thread. It serves both of a worker's channels.
pub struct SiteReceiver {
    keyring: Arc<SiteKeyring>,
    id: ReceiverId,
    /// Only authentic datagrams create entries.
    sessions: FxHashMap<u64, InboundSession>,
    /// For each idle session, the lowest sequence number that is still acceptable.
    retired_sessions: FxHashMap<u64, u64>,
    retirement_order: VecDeque<u64>,
    next_sweep: Instant,
    skipped_count: u64,
    late_count: u64,
    congestion: Congestion,
    reassembler: Reassembler,
}

impl SiteReceiver {
    /// The receiver of worker `worker_index` in the process `incarnation`.
    pub fn new(keyring: Arc<SiteKeyring>, incarnation: Incarnation, worker_index: u8) -> Self {
        Self::with_id(
            keyring,
            ReceiverId::new(incarnation, worker_index, Channel::Tunnel),
        )
    }

    /// A receiver for the socket of [`Channel::Control`].
    pub fn new_control(keyring: Arc<SiteKeyring>, incarnation: Incarnation) -> Self {
        Self::with_id(keyring, ReceiverId::new(incarnation, 0, Channel::Control))
    }

    fn with_id(keyring: Arc<SiteKeyring>, id: ReceiverId) -> Self {
        Self {
            keyring,
            id,
            sessions: FxHashMap::default(),
            retired_sessions: FxHashMap::default(),
            retirement_order: VecDeque::new(),
            next_sweep: Instant::default(),
            skipped_count: 0,
            late_count: 0,
            congestion: Congestion::default(),
            reassembler: Reassembler::default(),
        }
    }

    /// From now on accepts only the keys of `keyring`.
    pub fn set_keyring(&mut self, keyring: Arc<SiteKeyring>) {
        self.keyring = keyring;
        self.retire_sessions(|_| true);
    }

    /// How many records were abandoned, because a fragment was lost or invalid.
    pub fn count_incomplete_records(&self) -> u64 {
        self.reassembler.abandoned_count
    }

    /// How many datagrams were missing when a later one of their sender arrived, and how many of
    /// those came after all. The others were lost, in the network or in a buffer at either end.
    pub fn count_gaps(&self) -> (u64, u64) {
        (self.skipped_count, self.late_count)
    }

    /// What the datagrams so far say about the congestion of the thread's tunnels.
    #[inline]
    pub fn congestion(&self) -> &Congestion {
        &self.congestion
    }

    /// The same, for other measurements.
    pub fn congestion_mut(&mut self) -> &mut Congestion {
        &mut self.congestion
    }

    /// Authenticates one datagram (one GRO segment) and returns its records, which do not borrow
    /// the receiver.
    pub fn open<'a>(
        &mut self,
        now: Instant,
        datagram: &'a mut [u8],
    ) -> Result<Records<'a>, OpenError> {
        self.open_or_return(now, datagram)
            .map_err(|(error, _)| error)
    }

    /// Like [`open`](Self::open), but a rejected datagram is returned unchanged.
    pub fn open_or_return<'a>(
        &mut self,
        now: Instant,
        datagram: &'a mut [u8],
    ) -> Result<Records<'a>, (OpenError, &'a mut [u8])> {
        match self.check_envelope(now, datagram) {
            Ok(header) => {
                let content_length = datagram.len() - TAG_LENGTH;
                Ok(Records::new(
                    header,
                    &mut datagram[..content_length],
                    &mut self.reassembler,
                ))
            }
            Err(error) => Err((error, datagram)),
        }
    }

    fn check_envelope(
        &mut self,
        now: Instant,
        datagram: &[u8],
    ) -> Result<EnvelopeHeader, OpenError> {
        if now >= self.next_sweep {
            self.next_sweep = now + SESSION_SWEEP_INTERVAL;
            self.retire_sessions(|session| !std::mem::take(&mut session.is_recently_used));
        }
        let (content, tag) = datagram
            .split_last_chunk::<TAG_LENGTH>()
            .ok_or(OpenError::Malformed)?;
        let header = EnvelopeHeader::decode(content).ok_or(OpenError::Malformed)?;
        let gap = self.authenticate(header, content, *tag)?;
        self.congestion.record_datagram(now, &header, gap);
        Ok(header)
    }

    /// Returns how many datagrams are missing before this one, or `None` if it is late.
    fn authenticate(
        &mut self,
        header: EnvelopeHeader,
        content: &[u8],
        mut tag: [u8; TAG_LENGTH],
    ) -> Result<Option<u64>, OpenError> {
        let EnvelopeHeader {
            key_id,
            session_id,
            sequence,
            ..
        } = header;
        let session = if let Some(session) = self.sessions.get_mut(&session_id) {
            if session.key_id != key_id || !session.key.verify_tag(sequence, content, &mut tag) {
                return Err(OpenError::NotAuthentic);
            }
            session
        } else {
            let site_key = self
                .keyring
                .get_key(key_id)
                .ok_or(OpenError::UnknownKey(key_id))?;
            let key = site_key.derive_session_key(session_id, self.id);
            if !key.verify_tag(sequence, content, &mut tag) {
                return Err(OpenError::NotAuthentic);
            }
            let start = self.retired_sessions.get(&session_id).copied().unwrap_or(0);
            let session = InboundSession {
                key_id,
                key,
                window: ReplayWindow::new(start),
                is_recently_used: true,
            };
            self.sessions.entry(session_id).or_insert(session)
        };
        let gap = u64::from(sequence).checked_sub(session.window.end());
        if !session.window.insert(sequence) {
            return Err(OpenError::Replayed(sequence));
        }
        self.skipped_count += gap.unwrap_or(0);
        self.late_count += u64::from(gap.is_none());
        session.is_recently_used = true;
        Ok(gap)
    }

    fn retire_sessions(&mut self, mut should_retire: impl FnMut(&mut InboundSession) -> bool) {
        for (id, session) in self
            .sessions
            .extract_if(|_, session| should_retire(session))
        {
            if self
                .retired_sessions
                .insert(id, session.window.end())
                .is_none()
            {
                self.retirement_order.push_back(id);
            }
        }
        let excess = self
            .retirement_order
            .len()
            .saturating_sub(MAX_RETIRED_SESSIONS);
        for id in self.retirement_order.drain(..excess) {
            self.retired_sessions.remove(&id);
        }
    }
}

/// Reads captured site datagrams without authenticating them, for tools that observe a link.
#[derive(Default)]
pub struct CaptureReader {
    /// For each session, the datagrams whose fragments were read. A duplicate would corrupt reassembly.
    fragment_windows: FxHashMap<u64, ReplayWindow>,
    reassembler: Reassembler,
}

impl CaptureReader {
    /// The records of `datagram`, or `None` if it has no envelope.
    pub fn read_records<'a>(&mut self, datagram: &'a mut [u8]) -> Option<Records<'a>> {
        let (content, _) = datagram.split_last_chunk_mut::<TAG_LENGTH>()?;
        let mut header = EnvelopeHeader::decode(content)?;
        if header.has_fragments {
            let window = self
                .fragment_windows
                .entry(header.session_id)
                .or_insert_with(|| ReplayWindow::new(0));
            header.has_fragments = window.insert(header.sequence);
        }
        Some(Records::new(header, content, &mut self.reassembler))
    }
}

/// The records of one datagram, and those that its fragments completed.
pub struct Records<'a> {
    /// The site key that the sender has used.
    pub key_id: u8,
    /// The sender's session.
    pub session_id: u64,
    reassembled: Vec<u8>,
    reassembled_offset: usize,
    packed: &'a mut [u8],
    unreadable_count: u64,
}

impl<'a> Records<'a> {
    fn new(header: EnvelopeHeader, content: &'a mut [u8], reassembler: &mut Reassembler) -> Self {
        let packed = &mut content[HEADER_LENGTH..];
        let mut reassembled = Vec::new();
        let mut rest = &mut *packed;
        while header.has_fragments
            && let Some((record_type, body)) = split_record(&mut rest)
        {
            if record_type == TYPE_FRAGMENT
                && let Some(record) = reassembler.insert_fragment(header.session_id, body)
            {
                reassembled.extend_from_slice(&record);
            }
        }
        Self {
            key_id: header.key_id,
            session_id: header.session_id,
            reassembled,
            reassembled_offset: 0,
            packed,
            unreadable_count: 0,
        }
    }

    /// How many records were skipped so far for an unknown type or a truncated header.
    pub fn count_unreadable(&self) -> u64 {
        self.unreadable_count
    }

    /// The next record. Its payload can be decrypted in place.
    #[inline]
    pub fn next_record(&mut self) -> Option<(RecordHeader, &mut [u8])> {
        self.iter_mut().next()
    }

    /// The remaining records, of which the caller may hold several at once.
    #[inline]
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (RecordHeader, &mut [u8])> {
        let total_length = self.reassembled.len();
        let mut rest = &mut self.reassembled[self.reassembled_offset..];
        let (offset, packed) = (&mut self.reassembled_offset, &mut self.packed);
        let unreadable_count = &mut self.unreadable_count;
        std::iter::from_fn(move || {
            let record = split_record(&mut rest).or_else(|| split_record(packed));
            *offset = total_length - rest.len();
            record
        })
        .filter_map(|(record_type, body)| {
            let record = decode_body(record_type, body);
            *unreadable_count += u64::from(record.is_none() && record_type != TYPE_FRAGMENT);
            record
        })
        .fuse()
    }
}
