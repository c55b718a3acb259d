//! Packet protection ([RFC 9001 §5](https://www.rfc-editor.org/rfc/rfc9001#section-5)), key
//! updates, and encryption under the site's keys.

mod keys;
mod one_rtt;
mod primitives;
mod site;
mod stack;

pub(crate) use keys::{CipherSuite, LongHeaderKeys, Secret, TAG_LENGTH, compute_retry_tag};
pub use one_rtt::DerivedKeys;
pub(crate) use one_rtt::{LocalKeyState, OneRttKeys};
pub(crate) use primitives::{HeaderKey, PacketKey};
pub(crate) use site::SiteCipher;
pub use site::SiteKey;
pub(crate) use stack::{run_and_clear_deep_stack, run_and_clear_stack};
