//! The 1-RTT keys: key updates and AEAD limits
//! ([RFC 9001 §6](https://www.rfc-editor.org/rfc/rfc9001#section-6)).

use std::time::Duration;

use quic_handoff_snapshot::{self as snapshot, InvalidField, require, require_present};
use quic_handoff_types::Instant;
use quic_handoff_types::mutation::Mutation;

use super::keys::KeyDeriver;
use super::{CipherSuite, HeaderKey, PacketKey, Secret, run_and_clear_stack};
use crate::codec::MAX_VARINT;
use crate::deadline::{decode_deadline, encode_deadline};
use crate::error::{ErrorCode, TransportError};
use crate::packet::{PacketDraft, UnmaskedPacket};
use crate::prefetch::prefetch_value;
use crate::recovery::{Recovery, Space};

/// The packets of the confidentiality limit that are kept for CONNECTION_CLOSE frames.
const CLOSE_RESERVE: u64 = 1024;

/// The least lifetime of the previous read key after a handoff: twice the stall limit of a drain. A
/// key update can overtake packets that wait at the source, and the PTO does not measure that wait.
const MOVED_KEY_LIFETIME: Duration = Duration::from_millis(600);

/// For this long after a handoff, that key also waits for packets that are still missing. A starved
/// source forwards its backlog until its drain ends.
const MAX_BACKLOG_TIME: Duration = Duration::from_secs(30);

/// The value of `first_received` before any packet of the generation has arrived.
const NONE_RECEIVED: u64 = u64::MAX;

/// The keys that each packet uses. Both directions always have the same generation.
pub(crate) struct OneRttKeys {
    read: PacketKey,
    read_header: HeaderKey,
    write: PacketKey,
    write_header: HeaderKey,
    suite: CipherSuite,
    generation: u64,
    /// The lowest packet number received in this generation.
    first_received: u64,
    sealed_count: u64,
    /// When the previous read key is discarded.
    discard_at: Instant,
    is_update_requested: bool,
    schedule: Box<KeySchedule>,
}

/// What only key updates and snapshots need.
struct KeySchedule {
    read_secret: Secret,
    write_secret: Secret,
    read_header_key: Secret,
    write_header_key: Secret,
    /// Derived in advance, so that the time to reject a packet does not reveal its Key Phase bit
    /// ([RFC 9001 §6.3](https://www.rfc-editor.org/rfc/rfc9001#section-6.3)).
    next_read: ReadKey,
    previous_read: Option<Box<ReadKey>>,
    /// One more than the largest packet number received in earlier generations.
    min_packet_number: u64,
    /// A lower bound of the packet numbers sent in this generation.
    first_sent: u64,
    failure_count: u64,
    restored_at: Option<Instant>,
    /// Whether `previous_read` is kept beyond its lifetime, for the previous owner's backlog.
    is_discard_deferred: bool,
    /// The largest received packet number when [`OneRttKeys::check_reverted_keys`] last returned `true`.
    reverted_after: Option<u64>,
}

/// What a compact connection keeps of its keys beside its snapshot.
#[derive(Clone, Copy)]
pub(crate) struct LocalKeyState {
    restored_at: Option<Instant>,
    reverted_after: Option<u64>,
}

struct ReadKey {
    secret: Secret,
    key: PacketKey,
}

impl ReadKey {
    fn new(suite: CipherSuite, secret: Secret) -> Self {
        Self {
            key: KeyDeriver::new(suite, &secret).derive_packet_key(),
            secret,
        }
    }
}

/// The keys of one generation, without a connection's counters. A target can derive them before the
/// freeze. They cannot encrypt a packet, and moving them copies no secret.
pub struct DerivedKeys {
    suite: CipherSuite,
    read: PacketKey,
    write: PacketKey,
    schedule: Box<KeySchedule>,
}

/// The read and write secrets, and then the read and write header keys.
type Secrets = [Secret; 4];

impl DerivedKeys {
    /// Derives the keys of what [`Connection::copy_keys`](crate::Connection::copy_keys) returned.
    pub fn from_snapshot(saved: &snapshot::Keys) -> Result<Self, InvalidField> {
        run_and_clear_stack(|| restore_secrets(saved).map(|(suite, it)| Self::new(suite, it)))
    }

    /// Starts to load what the restore reads into the cache.
    pub fn prefetch(&self) {
        prefetch_value(&*self.schedule);
    }

    fn new(suite: CipherSuite, secrets: Secrets) -> Self {
        let [read_secret, write_secret, read_header_key, write_header_key] = secrets;
        let read_deriver = KeyDeriver::new(suite, &read_secret);
        Self {
            suite,
            read: read_deriver.derive_packet_key(),
            write: KeyDeriver::new(suite, &write_secret).derive_packet_key(),
            schedule: Box::new(KeySchedule {
                read_secret,
                write_secret,
                read_header_key,
                write_header_key,
                next_read: ReadKey::new(suite, read_deriver.derive_next_secret()),
                previous_read: None,
                min_packet_number: 0,
                first_sent: 0,
                failure_count: 0,
                restored_at: None,
                is_discard_deferred: false,
                reverted_after: None,
            }),
        }
    }

    /// It is false after a key update. Both sides come from the source, so timing reveals nothing.
    fn is_derived_from(&self, suite: CipherSuite, secrets: &Secrets) -> bool {
        let schedule = &*self.schedule;
        let own = [
            &*schedule.read_secret,
            &*schedule.write_secret,
            &*schedule.read_header_key,
            &*schedule.write_header_key,
        ];
        self.suite == suite && own == secrets.each_ref().map(|secret| &**secret)
            || Mutation::UseStaleDerivedKeys.is_active()
    }
}

impl OneRttKeys {
    /// The keys of generation 0.
    pub(crate) fn new(suite: CipherSuite, read_secret: Secret, write_secret: Secret) -> Self {
        let [read_header_key, write_header_key] = [&read_secret, &write_secret]
            .map(|secret| KeyDeriver::new(suite, secret).derive_header_key());
        let secrets = [read_secret, write_secret, read_header_key, write_header_key];
        Self::from_derived(DerivedKeys::new(suite, secrets))
    }

    fn from_derived(keys: DerivedKeys) -> Self {
        Self {
            read: keys.read,
            read_header: HeaderKey::new(keys.suite, &keys.schedule.read_header_key),
            write: keys.write,
            write_header: HeaderKey::new(keys.suite, &keys.schedule.write_header_key),
            suite: keys.suite,
            generation: 0,
            first_received: NONE_RECEIVED,
            sealed_count: 0,
            discard_at: Instant::NEVER,
            is_update_requested: false,
            schedule: keys.schedule,
        }
    }

    #[inline]
    pub(crate) fn prefetch_write_key(&self) {
        self.write.prefetch();
    }

    #[inline]
    pub(crate) fn prefetch_read_key(&self) {
        self.read.prefetch();
    }

    pub(crate) fn prefetch_schedule(&self) {
        prefetch_value(&*self.schedule);
    }

    #[inline]
    pub(crate) fn read_header_key(&self) -> &HeaderKey {
        &self.read_header
    }

    #[inline]
    pub(crate) fn generation(&self) -> u64 {
        self.generation
    }

    /// Changes with the generation, and with its first received packet. A successor needs both to
    /// tell the previous generation from the next.
    #[inline]
    pub(crate) fn get_version(&self) -> u64 {
        self.generation << 1 | u64::from(self.first_received != NONE_RECEIVED)
    }

    #[inline]
    pub(crate) fn sealed_count(&self) -> u64 {
        self.sealed_count
    }

    pub(crate) fn failure_count(&self) -> u64 {
        self.schedule.failure_count
    }

    #[inline]
    pub(crate) fn key_phase(&self) -> bool {
        self.generation & 1 == 1
    }

    /// Whether the previous owner may still forward packets.
    pub(crate) fn may_get_backlog(&self, now: Instant) -> bool {
        (self.schedule.restored_at).is_some_and(|time| now < time + MAX_BACKLOG_TIME)
    }

    /// Corrects the number of a `packet` that later ones have overtaken by more than its header can
    /// express. It tries the number that is nearest to `first_missing`.
    #[cold]
    pub(crate) fn correct_overtaken_number(
        &mut self,
        packet: &mut UnmaskedPacket<'_>,
        first_missing: u64,
        recovery: &Recovery,
    ) {
        let number = packet.expand_number_near(first_missing);
        if number >= packet.number || recovery.is_duplicate(Space::Application, number) {
            return;
        }
        let key = match &self.schedule.previous_read {
            _ if packet.key_phase() == self.key_phase() => &self.read,
            Some(previous) => &previous.key,
            None => return,
        };
        match packet.is_authentic_as(number, key) {
            true => packet.number = number,
            false => self.add_failures(1),
        }
    }

    /// Decrypts `packet`, and follows the client's key update if it starts one. Returns `None` if
    /// the packet is not authentic, or must be treated as lost.
    #[inline]
    pub(crate) fn open<'a>(
        &mut self,
        packet: UnmaskedPacket<'a>,
        recovery: &Recovery,
        now: Instant,
    ) -> Result<Option<&'a [u8]>, TransportError> {
        let number = packet.number;
        let has_current_phase = packet.key_phase() == self.key_phase();
        let payload = if has_current_phase {
            packet.decrypt(&self.read)
        } else if let Some(previous) = self
            .schedule
            .previous_read
            .as_ref()
            .filter(|_| number < self.first_received && !self.skips_generation(&packet))
        {
            // The previous and the next generation have the same Key Phase bit, so the packet
            // number selects: https://www.rfc-editor.org/rfc/rfc9001#section-6.5
            let Some(payload) = packet.decrypt(&previous.key) else {
                self.add_failures((self.first_received == NONE_RECEIVED).into());
                return self.count_failure();
            };
            self.schedule.min_packet_number = self.schedule.min_packet_number.max(number + 1);
            return Ok(Some(payload));
        } else {
            packet
                .decrypt(&self.schedule.next_read.key)
                .inspect(|_| self.advance_generation(recovery))
        };
        if payload.is_none() {
            return self.count_failure();
        }
        if number < self.first_received {
            // s2n-quic 1.91 returns to its previous keys whenever a delayed packet has them. The
            // accepted packets stay in the order of their generations.
            if has_current_phase && number < self.schedule.min_packet_number {
                return Ok(None);
            }
            let min_lifetime = MOVED_KEY_LIFETIME * self.schedule.restored_at.is_some().into();
            let lifetime = (recovery.pto() * 3).max(min_lifetime);
            self.record_first_received(number, now + lifetime)?;
        }
        Ok(payload)
    }

    /// Whether `packet` has the next keys although none with the current ones has arrived. quinn 0.11
    /// starts an update without an acknowledgment of the previous one, whose packets an outage can lose.
    #[cold]
    fn skips_generation(&self, packet: &UnmaskedPacket<'_>) -> bool {
        self.first_received == NONE_RECEIVED
            && packet.is_authentic_as(packet.number, &self.schedule.next_read.key)
    }

    #[cold]
    fn record_first_received(
        &mut self,
        number: u64,
        discard_at: Instant,
    ) -> Result<(), TransportError> {
        // https://www.rfc-editor.org/rfc/rfc9001#section-6.4
        if number < self.schedule.min_packet_number {
            let older = self.schedule.min_packet_number - 1;
            return Err(TransportError::new(
                ErrorCode::KEY_UPDATE_ERROR,
                format!("packet {number} uses newer keys than packet {older}"),
            ));
        }
        if self.first_received == NONE_RECEIVED && self.schedule.previous_read.is_some() {
            self.discard_at = discard_at;
        }
        self.first_received = number;
        Ok(())
    }

    /// Whether a rejected packet with `number` and `key_phase` may come from a client that has
    /// returned to its previous keys. It is true at most once between two authentic packets.
    #[cold]
    pub(crate) fn check_reverted_keys(
        &mut self,
        number: u64,
        key_phase: bool,
        recovery: &Recovery,
    ) -> bool {
        let largest = recovery.largest_received(Space::Application);
        self.generation > 0
            && key_phase != self.key_phase()
            && Some(number) > largest
            && std::mem::replace(&mut self.schedule.reverted_after, largest) != largest
    }

    /// Counts the Handshake packets that failed authentication towards the integrity limit.
    pub(crate) fn add_failures(&mut self, count: u64) {
        self.schedule.failure_count += count;
    }

    #[cold]
    fn count_failure<T>(&mut self) -> Result<Option<T>, TransportError> {
        self.schedule.failure_count += 1;
        let limit = self.suite.integrity_limit();
        if self.schedule.failure_count > limit {
            return Err(TransportError::new(
                ErrorCode::AEAD_LIMIT_REACHED,
                format!("more than {limit} packets failed authentication"),
            ));
        }
        Ok(None)
    }

    /// Encrypts the packet that `draft` describes.
    #[inline]
    pub(crate) fn seal(&mut self, draft: &PacketDraft, datagram: &mut [u8]) {
        self.sealed_count += 1;
        draft.seal(datagram, &self.write, &self.write_header);
    }

    /// Whether the confidentiality limit permits another packet.
    pub(crate) fn can_seal(&self) -> bool {
        self.sealed_count < self.suite.confidentiality_limit()
    }

    /// Starts a key update as soon as one is permitted.
    pub(crate) fn request_update(&mut self) {
        self.is_update_requested = true;
        if self.schedule.is_discard_deferred {
            self.discard_previous_key();
        }
    }

    /// Whether [`Self::try_update`] must be called before the next packet is sent.
    #[inline]
    pub(crate) fn is_update_due(&self, interval: u64) -> bool {
        self.is_update_requested
            || self.sealed_count >= interval.min(self.suite.confidentiality_limit() / 2)
    }

    /// Starts a key update if the client has acknowledged a packet of this generation
    /// ([RFC 9001 §6.1](https://www.rfc-editor.org/rfc/rfc9001#section-6.1)) and has had three
    /// PTOs to discard its previous key. Fails if it cannot and the key is used up.
    #[cold]
    pub(crate) fn try_update(&mut self, recovery: &Recovery) -> Result<(), TransportError> {
        let is_acknowledged =
            recovery.largest_acked(Space::Application) >= Some(self.schedule.first_sent);
        if is_acknowledged && self.schedule.previous_read.is_none() {
            self.advance_generation(recovery);
        } else if self.sealed_count >= self.suite.confidentiality_limit() - CLOSE_RESERVE {
            let reason = format!(
                "{} packets were encrypted with one key, and no key update is possible",
                self.sealed_count
            );
            return Err(TransportError::new(ErrorCode::AEAD_LIMIT_REACHED, reason));
        }
        Ok(())
    }

    #[cold]
    fn advance_generation(&mut self, recovery: &Recovery) {
        run_and_clear_stack(|| self.derive_next_generation(recovery));
    }

    fn derive_next_generation(&mut self, recovery: &Recovery) {
        use std::mem::replace;

        let (suite, schedule) = (self.suite, &mut *self.schedule);
        let following = KeyDeriver::new(suite, &schedule.next_read.secret).derive_next_secret();
        let ReadKey { secret, key } =
            replace(&mut schedule.next_read, ReadKey::new(suite, following));
        schedule.previous_read = Some(Box::new(ReadKey {
            secret: replace(&mut schedule.read_secret, secret),
            key: replace(&mut self.read, key),
        }));
        schedule.write_secret = KeyDeriver::new(suite, &schedule.write_secret).derive_next_secret();
        schedule.min_packet_number = recovery
            .largest_received(Space::Application)
            .map_or(0, |largest| largest + 1);
        schedule.is_discard_deferred = false;
        schedule.first_sent = recovery.next_packet_number(Space::Application);
        self.write = KeyDeriver::new(suite, &schedule.write_secret).derive_packet_key();
        self.generation += 1;
        self.first_received = NONE_RECEIVED;
        self.sealed_count = 0;
        self.discard_at = Instant::NEVER;
        self.is_update_requested = false;
    }

    #[inline]
    pub(crate) fn next_timeout(&self) -> Instant {
        self.discard_at
    }

    pub(crate) fn handle_timeout(
        &mut self,
        now: Instant,
        recovery: &Recovery,
        update_interval: u64,
    ) {
        if self.discard_at > now {
            return;
        }
        let is_backlog_pending = self.may_get_backlog(now)
            && (recovery.find_overtaken_number()).is_some_and(|it| it < self.first_received);
        // The next update waits for the discard.
        if is_backlog_pending && !self.is_update_due(update_interval) {
            self.discard_at = now + MOVED_KEY_LIFETIME;
            self.schedule.is_discard_deferred = true;
        } else {
            self.discard_previous_key();
        }
    }

    fn discard_previous_key(&mut self) {
        self.discard_at = Instant::NEVER;
        self.schedule.previous_read = None;
        self.schedule.is_discard_deferred = false;
    }

    /// Postpones the timer, so that packets held during a freeze can still be decrypted.
    pub(crate) fn postpone_timer(&mut self, delay: Duration) {
        self.discard_at += delay;
    }

    pub(crate) fn to_snapshot(&self, frozen_at: Instant) -> snapshot::Keys {
        let Self {
            read: _,
            read_header: _,
            write: _,
            write_header: _,
            suite,
            generation,
            first_received,
            sealed_count,
            discard_at,
            is_update_requested,
            schedule,
        } = self;
        let KeySchedule {
            read_secret,
            write_secret,
            read_header_key,
            write_header_key,
            next_read: _,
            previous_read,
            min_packet_number,
            first_sent,
            failure_count,
            restored_at: _,
            is_discard_deferred: _,
            reverted_after: _,
        } = &**schedule;
        snapshot::Keys {
            cipher_suite: *suite as u32,
            generation: *generation,
            read_secret: Some(snapshot::Secret::new(read_secret)),
            write_secret: Some(snapshot::Secret::new(write_secret)),
            read_header_key: Some(snapshot::Secret::new(read_header_key)),
            write_header_key: Some(snapshot::Secret::new(write_header_key)),
            previous_read_secret: previous_read
                .as_ref()
                .map(|previous| snapshot::Secret::new(&previous.secret)),
            previous_discard_micros: encode_deadline(*discard_at, frozen_at),
            first_received: Some(*first_received).filter(|&number| number != NONE_RECEIVED),
            min_packet_number: *min_packet_number,
            first_sent: *first_sent,
            sealed_count: *sealed_count,
            failure_count: *failure_count,
            is_update_requested: *is_update_requested,
        }
    }

    /// Whether no key update is requested or incomplete.
    pub(crate) fn is_quiescent(&self) -> bool {
        !self.is_update_requested && self.schedule.previous_read.is_none()
    }

    /// [`Self::is_quiescent`] for the keys that `saved` restores.
    pub(crate) fn is_quiescent_snapshot(saved: &snapshot::Keys) -> bool {
        !saved.is_update_requested && saved.previous_read_secret.is_none()
    }

    pub(crate) fn save_local_state(&self) -> LocalKeyState {
        LocalKeyState {
            restored_at: self.schedule.restored_at,
            reverted_after: self.schedule.reverted_after,
        }
    }

    pub(crate) fn restore_local_state(&mut self, state: LocalKeyState) {
        self.schedule.restored_at = state.restored_at;
        self.schedule.reverted_after = state.reverted_after;
    }

    /// Fails exactly if [`Self::restore_into`] would. It copies no secret.
    pub(crate) fn check_snapshot(saved: &snapshot::Keys) -> Result<(), InvalidField> {
        let (suite, _) = check_secrets(saved)?;
        let first_received = saved.first_received.unwrap_or(0);
        let max_sealed_count = suite.confidentiality_limit() - 1;
        for (value, field, limit) in [
            (saved.generation, "keys.generation", MAX_VARINT),
            (first_received, "keys.first_received", MAX_VARINT),
            (
                saved.min_packet_number,
                "keys.min_packet_number",
                MAX_VARINT + 1,
            ),
            (saved.first_sent, "keys.first_sent", MAX_VARINT),
            (saved.sealed_count, "keys.sealed_count", max_sealed_count),
            (
                saved.failure_count,
                "keys.failure_count",
                suite.integrity_limit(),
            ),
        ] {
            require(value <= limit, field, value, "within its protocol limit")?;
        }
        if saved.previous_read_secret.is_some() {
            let field = "keys.previous_read_secret";
            check_key_material(&saved.previous_read_secret, field, suite.secret_length())?;
        }
        Ok(())
    }

    /// Restores the keys into `destination`, which must be on the heap. A returned value would leave
    /// the header keys in the caller's stack frame.
    pub(crate) fn restore_into(
        destination: &mut Option<Self>,
        saved: &snapshot::Keys,
        derived: Option<DerivedKeys>,
        base: Instant,
    ) -> Result<(), InvalidField> {
        run_and_clear_stack(|| {
            *destination = Some(Self::restore_keys(saved, derived, base)?);
            Ok(())
        })
    }

    fn restore_keys(
        saved: &snapshot::Keys,
        derived: Option<DerivedKeys>,
        base: Instant,
    ) -> Result<Self, InvalidField> {
        // `restore_secrets` reads the ignored fields.
        let snapshot::Keys {
            cipher_suite: _,
            generation,
            read_secret: _,
            write_secret: _,
            read_header_key: _,
            write_header_key: _,
            previous_read_secret,
            previous_discard_micros,
            first_received,
            min_packet_number,
            first_sent,
            sealed_count,
            failure_count,
            is_update_requested,
        } = saved;
        Self::check_snapshot(saved)?;
        let (suite, secrets) = restore_secrets(saved)?;
        let mut keys = if Mutation::DeriveHeaderKeysAgain.is_active() {
            let [read_secret, write_secret, ..] = secrets;
            Self::new(suite, read_secret, write_secret)
        } else {
            let derived = derived.filter(|keys| keys.is_derived_from(suite, &secrets));
            Self::from_derived(derived.unwrap_or_else(|| DerivedKeys::new(suite, secrets)))
        };
        if let Some(secret) = previous_read_secret {
            let secret = Secret::new(&secret.value);
            keys.schedule.previous_read = Some(Box::new(ReadKey::new(suite, secret)));
        }
        keys.generation = *generation;
        keys.first_received = first_received.unwrap_or(NONE_RECEIVED);
        keys.sealed_count = *sealed_count;
        keys.discard_at = decode_deadline(*previous_discard_micros, base);
        keys.is_update_requested = *is_update_requested;
        keys.schedule.min_packet_number = *min_packet_number;
        keys.schedule.first_sent = *first_sent;
        keys.schedule.failure_count = *failure_count;
        keys.schedule.restored_at = Some(base);
        Ok(keys)
    }
}

fn restore_secrets(saved: &snapshot::Keys) -> Result<(CipherSuite, Secrets), InvalidField> {
    check_secrets(saved).map(|(suite, secrets)| (suite, secrets.map(Secret::new)))
}

/// Returns the secrets in the order of [`Secrets`].
fn check_secrets(saved: &snapshot::Keys) -> Result<(CipherSuite, [&[u8]; 4]), InvalidField> {
    let suite = CipherSuite::from_identifier(saved.cipher_suite).ok_or_else(|| {
        InvalidField::new(
            "keys.cipher_suite",
            saved.cipher_suite,
            "a TLS 1.3 cipher suite that QUIC uses",
        )
    })?;
    let (secret_length, key_length) = (suite.secret_length(), suite.key_length());
    let secrets = [
        check_key_material(&saved.read_secret, "keys.read_secret", secret_length)?,
        check_key_material(&saved.write_secret, "keys.write_secret", secret_length)?,
        check_key_material(&saved.read_header_key, "keys.read_header_key", key_length)?,
        check_key_material(&saved.write_header_key, "keys.write_header_key", key_length)?,
    ];
    Ok((suite, secrets))
}

fn check_key_material<'a>(
    saved: &'a Option<snapshot::Secret>,
    field: &'static str,
    length: usize,
) -> Result<&'a [u8], InvalidField> {
    let secret = require_present(saved, field)?;
    require(
        secret.value.len() == length,
        field,
        secret,
        "of the cipher suite's length",
    )?;
    Ok(&secret.value)
}
