//! WebTransport over HTTP/3, as a layer on an [`Application`].
//!
//! [`WebTransport()`] adds the ALPN protocol `h3` to an application. A browser's session then looks
//! like a native connection: the layer removes the stream and datagram headers, and translates
//! error codes. Its own state moves in the same snapshot as the application's.
//!
//! A connection carries one session, and closes when that session ends.

mod compat;
mod error_code;
mod session;
mod state;

use quic_handoff_application::Application;
use quic_handoff_http3::NoRequests;
pub use quic_handoff_http3::{Http3, validate_origin};

pub use state::WebTransportSession;

/// The application that [`WebTransport()`] returns.
pub type WebTransport<A, S = NoRequests> = Http3<A, S, WebTransportSession>;

/// Serves `application` to WebTransport clients as well as native ones. A page of a foreign origin needs
/// [`Http3::allow_origins`].
///
/// The application's name gets the suffix `+webtransport`. To keep the name of one that is running,
/// so that its connections move to the new nodes, use [`Http3::with_sessions`] instead.
#[expect(non_snake_case, reason = "it is the constructor of the type")]
pub fn WebTransport<A: Application>(application: A) -> WebTransport<A> {
    (Http3::new(application).with_sessions()).with_compatible_format(compat::FORMAT)
}
