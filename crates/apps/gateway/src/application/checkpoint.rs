//! The state of a running connection for its standby. Unlike that of a handoff, it can be from any
//! stage of the admission.

use quic_handoff_application::RestoreError;

use super::admission::{Admission, Stage};
use super::dependency::Dependency;
use super::{Gateway, GatewayState, Network};

/// A saved state starts with the length of a name, which postcard never encodes like this.
const MARKER: &[u8] = &[0x80, 0];

impl<N: Network> Gateway<N> {
    pub(super) fn write_checkpoint(&self, state: &GatewayState, output: &mut Vec<u8>) {
        let stage = state.get_stage();
        let dependency = matches!(stage, Some(Stage::Opening(_)) | None)
            .then(|| Dependency::new(self.relay.borrow().links.get_endpoint(state.connector)));
        output.extend_from_slice(MARKER);
        postcard::to_io(&(stage, dependency, &state.session), output)
            .expect("writing to a vector cannot fail");
    }

    /// Returns `None` if `bytes` are not a checkpoint.
    pub(super) fn restore_checkpoint(
        &self,
        bytes: &[u8],
    ) -> Option<Result<GatewayState, RestoreError>> {
        let restore = |bytes| {
            let (stage, dependency, session): (Option<Stage>, Option<Dependency>, _) =
                postcard::from_bytes(bytes)?;
            // The connection has nowhere else to go, so it waits for an unreachable connector.
            let connector = dependency.map_or(Ok(0), |it| self.find_connector(&it, true))?;
            Ok(GatewayState::new(
                connector,
                session,
                stage.map(Admission::new),
            ))
        };
        bytes.strip_prefix(MARKER).map(restore)
    }
}
