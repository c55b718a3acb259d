//! Congestion control ([RFC 9002 §7](https://www.rfc-editor.org/rfc/rfc9002#section-7)).

mod cubic;
mod hystart;

pub(super) use self::cubic::Cubic;

/// Ten packets of the initial size ([RFC 9002 §7.2](https://www.rfc-editor.org/rfc/rfc9002#section-7.2)).
pub const INITIAL_WINDOW: u32 = 12_000;
const MIN_WINDOW: u32 = 2400;
const MAX_WINDOW: u32 = 1 << 30;
