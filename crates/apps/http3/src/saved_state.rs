//! The layer's part of a saved state, which precedes the application's.
//!
//! A native connection has none, so that its state is the same without the layer. Only a native state
//! that itself starts with [`MARKER`] gets one, which says that it is native.

use quic_handoff_application::{Application, Bytes, RestoreError};

use crate::requests::RequestStreams;
use crate::state::Http3State;
use crate::{Endpoint, Http3, LayerState, Service, Session};

/// Its last byte is the version of what follows. A new layout needs a new value.
const MARKER: &[u8] = b"\xf3qh-http3-state\x01";
const MARKER_WITHOUT_VERSION: &[u8] = MARKER.split_at(MARKER.len() - 1).0;

/// The endpoint and the session of an HTTP/3 connection, and the application's bytes.
pub type RestoredLayer<'a, E> = (Option<(Endpoint, Option<E>)>, &'a [u8]);

/// An earlier format, for the connections that have had no request for a handler.
pub struct CompatibleFormat<E> {
    /// What the application's name ends with.
    pub name_suffix: &'static str,
    /// Appends the layer's part, which must not start with the byte 0xF3. A native connection has no endpoint.
    pub save: fn(Option<&Endpoint>, Option<&E>, &mut Vec<u8>),
    /// Reads that part.
    pub restore: fn(&[u8]) -> Result<RestoredLayer<'_, E>, RestoreError>,
}

type Saved<EndpointField, E, Streams, ServiceBytes> =
    Option<(EndpointField, E, Option<(Streams, ServiceBytes)>)>;

impl<A: Application, S: Service<A>, E: Session> Http3<A, S, E> {
    pub(crate) fn save_state(
        &self,
        state: &LayerState<A::State, S::State, E>,
        output: &mut Vec<u8>,
        save_inner: fn(&A, &A::State, &mut Vec<u8>),
    ) {
        let start = output.len();
        self.save_layer(state, false, output);
        let has_layer = output.len() > start;
        if let Some(inner) = &state.inner {
            save_inner(&self.application, inner, output);
        }
        if !has_layer && output[start..].starts_with(MARKER_WITHOUT_VERSION) {
            let inner_bytes = output.split_off(start);
            self.save_layer(state, true, output);
            output.extend(inner_bytes);
        }
    }

    pub(crate) fn save_state_pages(
        &self,
        state: &LayerState<A::State, S::State, E>,
    ) -> Option<Vec<Bytes>> {
        let (mut pages, mut layer) = (self.application.save_pages(state.inner.as_ref()?)?, vec![]);
        let first_bytes = pages.iter().flatten().take(MARKER_WITHOUT_VERSION.len());
        self.save_layer(state, first_bytes.eq(MARKER_WITHOUT_VERSION), &mut layer);
        if !layer.is_empty() {
            pages.insert(0, layer.into());
        }
        Some(pages)
    }

    fn save_layer(
        &self,
        state: &LayerState<A::State, S::State, E>,
        is_ambiguous: bool,
        output: &mut Vec<u8>,
    ) {
        let http3 = state.http3.as_deref();
        if let (Some(format), None) = (&self.compatible_format, state.get_service_state()) {
            return (format.save)(http3.map(|it| &it.endpoint), state.get_session(), output);
        }
        if http3.is_none() && !is_ambiguous {
            return;
        }
        let mut service_bytes = Vec::new();
        if let Some(state) = state.get_service_state() {
            (self.service).save(&self.application, state, &mut service_bytes);
        }
        let saved: Saved<_, _, _, _> = http3.map(|http3| {
            let requests = (http3.requests.as_ref()).map(|it| (&it.0, service_bytes.len()));
            (&http3.endpoint, &http3.session, requests)
        });
        output.extend_from_slice(MARKER);
        postcard::to_io(&saved, &mut *output).expect("writing to a vector cannot fail");
        output.extend(service_bytes);
    }

    pub(crate) fn restore_state(
        &self,
        bytes: &[u8],
        restore_inner: impl FnOnce(&[u8]) -> Result<A::State, RestoreError>,
    ) -> Result<LayerState<A::State, S::State, E>, RestoreError> {
        let (http3, rest) = if let Some(rest) = bytes.strip_prefix(MARKER) {
            let (saved, mut rest): (Saved<_, _, RequestStreams, usize>, _) =
                postcard::take_from_bytes(rest)?;
            let mut http3 = None;
            if let Some((endpoint, session, requests)) = saved {
                let http3 = http3.insert(Http3State::new(endpoint, session));
                if let Some((streams, length)) = requests {
                    let bytes = (rest.split_off(..length)).ok_or("the requests are truncated")?;
                    let state = self.service.restore(&self.application, bytes)?;
                    http3.requests = Some((streams, state));
                }
            }
            (http3, rest)
        } else if let Some(rest) = bytes.strip_prefix(MARKER_WITHOUT_VERSION) {
            return Err(format!("unknown HTTP/3 state format {:?}", rest.first()).into());
        } else if let Some(format) = &self.compatible_format {
            let (parts, rest) = (format.restore)(bytes)?;
            (
                parts.map(|(it, session)| Http3State::new(it, session)),
                rest,
            )
        } else {
            (None, bytes)
        };
        let has_inner = http3.as_ref().is_none_or(|http3| http3.session.is_some());
        let inner = has_inner.then(|| restore_inner(rest)).transpose()?;
        Ok(LayerState { http3, inner })
    }
}
