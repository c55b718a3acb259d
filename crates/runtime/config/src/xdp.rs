use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The `[fast_path]` section of a `direct` node or a router: client packets bypass the kernel's IP
/// and UDP layers, which saves a fifth to a third of the CPU time (`journal/fast-path.md`).
///
/// It is off by default, because those packets also bypass the firewall, NAT and the qdisc, and it
/// needs privileges. Turn it on when a member is short of CPU, and no such rule applies to its
/// service address.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FastPathConfig {
    /// Client packets bypass the kernel's IP and UDP layers, and with them the firewall.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schemars(!skip_serializing_if)]
    pub enabled: bool,
    /// The network interface of client packets. By default it is found from addresses and routes.
    pub interface: Option<String>,
}

/// The `[xdp]` section: only sends replies through AF_XDP, which halves the kernel time of a send
/// (`journal/packet-io.md`).
///
/// It is off by default, because it needs `CAP_NET_RAW` and a device queue for each worker, sends
/// everything to one gateway, and bypasses the firewall and the qdisc. Turn it on in place of
/// [`FastPathConfig`] where incoming packets must pass the firewall, or the node may load no BPF program.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct XdpConfig {
    /// The network interface on which `AF_XDP` sends the replies.
    pub interface: String,
    /// The MAC address of the next hop, written as `02:00:00:00:00:01`.
    #[serde(with = "mac_address")]
    #[schemars(with = "String")]
    pub gateway_mac: [u8; 6],
}

mod mac_address {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub(super) fn serialize<S: Serializer>(
        address: &[u8; 6],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&address.map(|byte| format!("{byte:02x}")).join(":"))
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<[u8; 6], D::Error> {
        let digits = String::deserialize(deserializer)?.replace([':', '-'], "");
        hex::FromHex::from_hex(digits)
            .map_err(|_| D::Error::custom("expected a MAC address such as 02:00:00:00:00:01"))
    }
}
