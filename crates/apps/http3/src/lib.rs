//! HTTP/3 ([RFC 9114](https://www.rfc-editor.org/rfc/rfc9114)), as a layer on an [`Application`].
//!
//! [`Http3`] adds the ALPN protocol `h3` to an application. Requests go to a [`Handler`], or to a
//! [`Service`], which sees a whole connection. An extended CONNECT request can open a [`Session`],
//! which the application sees as a connection. All of their state moves in a handoff.

mod body;
mod endpoint;
mod field_section;
mod frame_reader;
mod group;
mod handler;
mod input;
mod layer;
mod origin;
mod output;
mod request;
mod requests;
mod saved_state;
mod service;
mod session;
mod state;
mod views;

use std::marker::PhantomData;

pub use http;
use quic_handoff_application::{Application, Descriptor};

pub use body::Body;
pub use endpoint::{Endpoint, Streams};
pub use field_section::{MAX_FIELD_SECTION_SIZE, encode_headers, is_connection_specific};
pub use h3::error::Code;
pub use handler::{Exchange, Exchanges, Handler, HandlerState, RequestId};
pub use origin::validate_origin;
pub use output::{PendingOutput, append_frame_header, encode_frame, encode_integers};
pub use request::RequestHead;
pub use requests::Requests;
pub use saved_state::{CompatibleFormat, RestoredLayer};
pub use service::{NoRequests, Service, ServiceConnections};
pub use session::{NoSession, Session, SessionMessage, SessionSyntax};
pub use state::LayerState;
pub use {input::frame_type, layer::NoApplication};

use origin::AllowedOrigins;

/// The ALPN protocol.
pub const PROTOCOL: &[u8] = b"h3";

/// Serves HTTP/3 beside the native protocols of the application `A`.
///
/// It keeps the application's name and the saved state of its native connections, so those still
/// move to and from nodes that run `A` alone.
pub struct Http3<A, S = NoRequests, E = NoSession> {
    application: A,
    service: S,
    allowed_origins: AllowedOrigins,
    compatible_format: Option<CompatibleFormat<E>>,
    session_type: PhantomData<E>,
}

impl<A: Application> Http3<A> {
    /// Wraps `application`. Without a handler, every request gets status 404.
    pub fn new(application: A) -> Self {
        Self {
            application,
            service: NoRequests,
            allowed_origins: AllowedOrigins::default(),
            compatible_format: None,
            session_type: PhantomData,
        }
    }
}

impl Http3<NoApplication> {
    /// An application called `name` that has no native protocol.
    pub fn named(name: &str) -> Self {
        Self::new(NoApplication(Descriptor {
            protocols: Vec::new(),
            ..Descriptor::new(name, PROTOCOL)
        }))
    }
}

impl<A: Application, S> Http3<A, S> {
    /// Lets each connection open one session of the type `E`, such as WebTransport's.
    pub fn with_sessions<E: Session>(self) -> Http3<A, S, E> {
        Http3 {
            application: self.application,
            service: self.service,
            allowed_origins: self.allowed_origins,
            compatible_format: None,
            session_type: PhantomData,
        }
    }
}

impl<A: Application, S, E> Http3<A, S, E> {
    /// Passes requests to `handler`, which is a [`Handler`] or another [`Service`].
    pub fn with_handler<H: Service<A>>(self, handler: H) -> Http3<A, H, E> {
        Http3 {
            application: self.application,
            service: handler,
            allowed_origins: self.allowed_origins,
            compatible_format: self.compatible_format,
            session_type: PhantomData,
        }
    }

    /// Also lets the pages of `origins`, such as `https://play.example`, open a session.
    ///
    /// By default only those of the server's own host name may, and those of the user's own machine.
    pub fn allow_origins(mut self, origins: impl IntoIterator<Item = impl Into<String>>) -> Self {
        (self.allowed_origins.listed).extend(origins.into_iter().map(Into::into));
        self
    }

    /// Lets every page open a session. It is off because any site that a user visits could then reach
    /// the application from that user's network. Turn it on if the application checks the origin or a
    /// token itself (`journal/safe-defaults.md`).
    pub fn allow_any_origin(mut self) -> Self {
        self.allowed_origins.includes_any = true;
        self
    }

    /// Saves states in `format` where it can, so that they move to nodes that read only that.
    pub fn with_compatible_format(mut self, format: CompatibleFormat<E>) -> Self {
        self.compatible_format = Some(format);
        self
    }

    /// The wrapped application.
    pub fn application(&self) -> &A {
        &self.application
    }

    /// The handler.
    pub fn handler(&self) -> &S {
        &self.service
    }
}
