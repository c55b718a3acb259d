//! Where a client's packets enter the site, and so where its replies must leave.

use std::net::SocketAddr;
use std::num::NonZeroU32;

use crate::endpoint::encode_address;
use crate::table::hash_bytes;

/// Names one service address of one router. It survives the router's restart, as the state of a NAT
/// or a firewall in front of the router does. All releases must compute the same value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct IngressId {
    service_address_hash: NonZeroU32,
    /// A collision only selects another router with the same service address.
    site_address_hash: u16,
}

impl IngressId {
    pub(crate) const LENGTH: usize = 6;

    /// The ID of `service_address` on the router at `site_address`.
    pub fn new(site_address: SocketAddr, service_address: SocketAddr) -> Self {
        let hash_address = |address| hash_bytes(&encode_address(address));
        Self {
            service_address_hash: NonZeroU32::new(hash_address(service_address) as u32)
                .unwrap_or(NonZeroU32::MIN),
            site_address_hash: hash_address(site_address) as u16,
        }
    }

    /// Whether replies through `self` and through `other` have the same source address.
    #[inline]
    pub fn has_same_service_address(self, other: Self) -> bool {
        self.service_address_hash == other.service_address_hash
    }

    /// The ID as a nonzero number of 48 bits.
    #[inline]
    pub fn to_bits(self) -> u64 {
        u64::from(self.service_address_hash.get()) | u64::from(self.site_address_hash) << 32
    }

    /// The inverse of [`Self::to_bits`]. Returns `None` for 0.
    #[inline]
    pub fn from_bits(bits: u64) -> Option<Self> {
        Some(Self {
            service_address_hash: NonZeroU32::new(bits as u32)?,
            site_address_hash: (bits >> 32) as u16,
        })
    }
}
