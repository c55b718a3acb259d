//! The datagrams that members of a site exchange. `site-datagrams.md` in this crate gives the format.
//!
//! A datagram is an envelope header, packed records and an AES-GMAC tag. Nothing is encrypted
//! here: client packets and peer messages are encrypted end to end already.

mod congestion;
mod envelope;
mod reassembly;
mod receiver;
mod record;
mod sender;
mod term;

use std::ops::RangeInclusive;
use std::time::Duration;

pub use congestion::Congestion;
pub use envelope::{SiteKey, SiteKeyring};
pub use receiver::{CaptureReader, OpenError, Records, SiteReceiver};
pub use record::{ForwardTag, RecordHeader, RecordKind};
pub use sender::{GsoBatch, SiteSender};
pub use term::SessionTerm;

/// The MTU of an ordinary Ethernet link.
pub const DEFAULT_SITE_MTU: usize = 1500;

/// The supported link MTUs, which include the IP and UDP headers.
pub const SITE_MTU_RANGE: RangeInclusive<usize> = 1280..=65_535;

/// How often senders and receivers free the sessions that were idle for a whole interval.
const SESSION_SWEEP_INTERVAL: Duration = Duration::from_secs(30);
