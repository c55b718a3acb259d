//! Membership messages. They are Protocol Buffers, so a later release can add fields.

use quic_handoff_registry::Advertisement;
use quic_handoff_routing::{
    Endpoint, Incarnation, MemberState, Role, decode_address, encode_address,
};
use quic_handoff_types::{Cost, KeyringFingerprints, NodeLoad, ServerId};

use super::MemberInfo;

/// The only message. When it is addressed to no particular incarnation it may be a replay, so the
/// receiver only answers it.
#[derive(prost::Message)]
pub(super) struct Heartbeat {
    #[prost(message, optional, tag = "1")]
    pub sender: Option<Announcement>,
    /// The sender's next heartbeat follows within this many ticks.
    #[prost(uint32, tag = "2")]
    pub interval_ticks: u32,
    /// Whether the receiver's heartbeats reach the sender.
    #[prost(bool, tag = "3")]
    pub hears_receiver: bool,
    /// The receiver's state version in the member table that the sender has applied.
    #[prost(uint32, tag = "4")]
    pub applied_version: u32,
    #[prost(bool, tag = "5")]
    pub requests_reply: bool,
    #[prost(bool, tag = "6")]
    pub requests_members: bool,
    /// A hash of the set of members that the sender reaches.
    #[prost(fixed64, tag = "7")]
    pub member_digest: u64,
    /// The members that the sender reaches, on request, without release details.
    #[prost(message, repeated, tag = "8")]
    pub members: Vec<Announcement>,
    /// Site addresses of nodes that the sender has stopped hearing.
    #[prost(bytes = "vec", repeated, tag = "9")]
    pub suspects: Vec<Vec<u8>>,
    /// Suspects of the receiver that the sender has just heard.
    #[prost(message, repeated, tag = "10")]
    pub confirmed: Vec<Announcement>,
    /// If set, the message is only a probe, padded to fill a datagram of this MTU.
    #[prost(uint32, tag = "30")]
    pub probed_mtu: u32,
    /// The largest `probed_mtu` that has arrived since the sender's previous heartbeat.
    #[prost(uint32, tag = "31")]
    pub acknowledged_mtu: u32,
    /// Set if the sender follows the receiver's feed: the number up to which it has the changes.
    #[prost(uint64, optional, tag = "32")]
    pub feed_cursor: Option<u64>,
    /// If set, the message is only this page.
    #[prost(message, optional, tag = "33")]
    pub feed_page: Option<FeedPage>,
    /// A digest of the nodes in the sender's process table that are neither drained nor dead.
    #[prost(fixed64, optional, tag = "70")]
    pub process_digest: Option<u64>,
    /// Asks for those of them that the receiver does not hear. Only release 0.1.1 sets it.
    #[prost(bool, tag = "71")]
    pub requests_silent_nodes: bool,
    /// Whether the sender understands `is_brief`. Release 0.1.1 does not.
    #[prost(bool, tag = "11")]
    pub reads_brief: bool,
    /// Whether `sender` only names the process, whose latest announcement still holds.
    #[prost(bool, tag = "12")]
    pub is_brief: bool,
}

/// The nodes whose latest change has a number above `start`, up to and including `end`.
#[derive(prost::Message)]
pub(super) struct FeedPage {
    #[prost(uint64, tag = "1")]
    pub start: u64,
    #[prost(uint64, tag = "2")]
    pub end: u64,
    #[prost(message, repeated, tag = "4")]
    pub entries: Vec<FeedEntry>,
}

#[derive(prost::Message)]
pub(super) struct FeedEntry {
    #[prost(message, optional, tag = "1")]
    pub node: Option<Announcement>,
    /// Whether the publisher reaches the node, or another member has confirmed it.
    #[prost(bool, tag = "2")]
    pub is_live: bool,
}

/// The wire form of [`MemberInfo`] and its state version. Tag 32 is reserved.
#[derive(Clone, prost::Message)]
pub(super) struct Announcement {
    #[prost(bytes = "vec", tag = "1")]
    site_address: Vec<u8>,
    #[prost(fixed64, tag = "2")]
    incarnation: u64,
    #[prost(uint32, tag = "3")]
    worker_count: u32,
    /// Absent for a router.
    #[prost(uint32, optional, tag = "4")]
    server_id: Option<u32>,
    #[prost(uint32, tag = "5")]
    state: u32,
    /// 0 while the member is joining.
    #[prost(uint32, tag = "6")]
    pub state_version: u32,
    #[prost(uint32, tag = "7")]
    capacity: u32,
    #[prost(uint32, tag = "8")]
    load: u32,
    #[prost(string, tag = "9")]
    release: String,
    #[prost(uint32, tag = "10")]
    min_snapshot_version: u32,
    #[prost(uint32, tag = "11")]
    max_snapshot_version: u32,
    #[prost(uint64, tag = "12")]
    uptime_millis: u64,
    /// Always true, as in release 0.1.1.
    #[prost(bool, tag = "13")]
    acknowledges_forwarding: bool,

    #[prost(fixed32, tag = "14")]
    site_keys_fingerprint: u32,
    #[prost(fixed32, tag = "15")]
    connection_id_keys_fingerprint: u32,
    /// The used, spare and total amount of each resource, or nothing.
    #[prost(uint64, repeated, tag = "50")]
    measured_load: Vec<u64>,
    #[prost(bool, tag = "51")]
    is_overloaded: bool,
    #[prost(uint32, tag = "52")]
    weight_shift: u32,
    #[prost(string, tag = "80")]
    zone: String,
    #[prost(string, tag = "81")]
    rack: String,
    #[prost(bool, tag = "90")]
    replicates: bool,
    #[prost(bool, tag = "53")]
    is_bypassed: bool,
    /// Always true. Only release 0.1.1 reads it.
    #[prost(bool, tag = "54")]
    reads_bypass: bool,
    #[prost(uint32, optional, tag = "55")]
    service_idle_millis: Option<u32>,
    /// Always true. Only release 0.1.1 reads it.
    #[prost(bool, tag = "30")]
    reads_ingress: bool,
    #[prost(bytes = "vec", repeated, tag = "31")]
    service_addresses: Vec<Vec<u8>>,
    #[prost(bool, tag = "38")]
    has_fast_path: bool,
    #[prost(uint64, repeated, tag = "39")]
    forwarder_macs: Vec<u64>,
    #[prost(bool, tag = "40")]
    uses_feed: bool,
    #[prost(uint32, tag = "41")]
    drained_id_limit: u32,
    /// Always true. Only release 0.1.1 reads it.
    #[prost(bool, tag = "47")]
    publishes_as_node: bool,
    #[prost(bool, tag = "60")]
    is_traffic_disabled: bool,
    #[prost(fixed32, repeated, tag = "61")]
    connection_id_key_fingerprints: Vec<u32>,
    #[prost(message, optional, tag = "62")]
    registry: Option<Advertisement>,
}

impl Announcement {
    /// Only what another member needs to make contact.
    pub(super) fn from_contact(info: &MemberInfo) -> Self {
        Self {
            site_address: encode_address(info.endpoint.site_address),
            incarnation: info.endpoint.incarnation.0,
            worker_count: info.endpoint.worker_count.into(),
            server_id: info.role.server_id().map(|server_id| server_id.0.into()),
            ..Self::default()
        }
    }

    /// An entry of a member list. That of a node which may hold a connection also has what a process table needs.
    pub(super) fn new_listed(info: &MemberInfo, state_version: u32) -> Self {
        let mut entry = Self::from_contact(info);
        if info.role != Role::Router && info.state != MemberState::Drained {
            entry.state_version = state_version;
            entry.uptime_millis = info.uptime.as_millis() as u64;
        }
        entry
    }

    pub(super) fn new(info: &MemberInfo, state_version: u32) -> Self {
        Self {
            state: match info.state {
                MemberState::Serving if !info.is_traffic_disabled => 0,
                MemberState::Serving | MemberState::Cordoned => 1,
                MemberState::Draining => 2,
                MemberState::Drained => 3,
            },
            state_version,
            capacity: info.capacity,
            load: info.load,
            measured_load: (info.measured_load.iter())
                .flat_map(|load| [load.used, load.spare, load.total])
                .flat_map(Cost::to_array)
                .collect(),
            is_overloaded: info.measured_load.is_some_and(|load| load.is_overloaded),
            weight_shift: info.weight_shift.into(),
            zone: info.location.zone.clone(),
            rack: info.location.rack.clone(),
            is_bypassed: info.is_bypassed,
            replicates: info.replicates,
            reads_bypass: true,
            service_idle_millis: (info.service_idle_duration)
                .map(|duration| duration.as_millis().try_into().unwrap_or(u32::MAX)),
            release: info.release.clone(),
            min_snapshot_version: *info.snapshot_versions.start(),
            max_snapshot_version: *info.snapshot_versions.end(),
            site_keys_fingerprint: info.keyring_fingerprints.site_keys,
            connection_id_keys_fingerprint: info.keyring_fingerprints.connection_id_keys,
            uptime_millis: info.uptime.as_millis() as u64,

            reads_ingress: true,
            acknowledges_forwarding: true,
            has_fast_path: info.forwarder_macs.is_some(),
            forwarder_macs: info.forwarder_macs.clone().unwrap_or_default(),
            uses_feed: info.uses_feed,
            publishes_as_node: true,
            is_traffic_disabled: info.is_traffic_disabled,
            registry: info.registry,
            connection_id_key_fingerprints: (info
                .keyring_fingerprints
                .each_connection_id_key
                .into_iter())
            .take_while(|&fingerprint| fingerprint != 0)
            .collect(),
            drained_id_limit: info.drained_id_limit,
            service_addresses: (info.service_addresses.iter().copied().map(encode_address))
                .collect(),
            ..Self::from_contact(info)
        }
    }

    /// Sets the flags that only release 0.1.1 reads. They take 9 bytes.
    pub(super) fn set_legacy_flags(&mut self, value: bool) {
        (
            self.reads_bypass,
            self.reads_ingress,
            self.publishes_as_node,
        ) = (value, value, value);
    }

    /// Returns `None` if a field is out of range.
    pub(super) fn into_info(self) -> Option<MemberInfo> {
        Some(MemberInfo {
            role: match self.server_id {
                Some(server_id) => Role::Node(ServerId(server_id.try_into().ok()?)),
                None => Role::Router,
            },
            endpoint: Endpoint {
                site_address: decode_address(&self.site_address)?,
                incarnation: Incarnation(self.incarnation),
                worker_count: self
                    .worker_count
                    .try_into()
                    .ok()
                    .filter(|&count| count > 0)?,
            },
            state: match self.state {
                0 => MemberState::Serving,
                2 => MemberState::Draining,
                3 => MemberState::Drained,
                // A state of a later release keeps its traffic and takes no new connections.
                _ => MemberState::Cordoned,
            },
            capacity: self.capacity,
            load: self.load,
            measured_load: match self.measured_load.as_chunks().0 {
                &[used, spare, total, ..] => Some(NodeLoad {
                    used: Cost::from_array(used),
                    spare: Cost::from_array(spare),
                    total: Cost::from_array(total),
                    is_overloaded: self.is_overloaded,
                }),
                _ => None,
            },
            location: crate::Location {
                zone: self.zone.clone(),
                rack: self.rack.clone(),
            },
            weight_shift: self.weight_shift.try_into().unwrap_or(u8::MAX),
            is_bypassed: self.is_bypassed,
            replicates: self.replicates,
            service_idle_duration: (self.service_idle_millis)
                .map(|millis| std::time::Duration::from_millis(millis.into())),
            release: self.release,
            snapshot_versions: self.min_snapshot_version..=self.max_snapshot_version,
            keyring_fingerprints: KeyringFingerprints {
                site_keys: self.site_keys_fingerprint,
                connection_id_keys: self.connection_id_keys_fingerprint,
                each_connection_id_key: std::array::from_fn(|index| {
                    *self.connection_id_key_fingerprints.get(index).unwrap_or(&0)
                }),
            },
            uptime: std::time::Duration::from_millis(self.uptime_millis),
            forwarder_macs: self.has_fast_path.then_some(self.forwarder_macs),
            uses_feed: self.uses_feed,
            is_traffic_disabled: self.is_traffic_disabled,
            registry: self.registry,
            drained_id_limit: self.drained_id_limit,
            service_addresses: (self.service_addresses.iter())
                .filter_map(|bytes| decode_address(bytes))
                .collect(),
        })
    }
}
