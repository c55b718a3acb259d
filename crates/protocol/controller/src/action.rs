//! The output of a controller.

use quic_handoff_routing::Endpoint;
use quic_handoff_types::ServerId;
use quic_handoff_worker_messages::Command;

/// Something that the controller's owner must do, in order.
pub enum Action {
    /// Pass a command to a worker.
    SendCommand {
        /// The worker's index.
        worker_index: usize,
        /// The command.
        command: Command,
    },
    /// Pass that worker's status to [`Controller::handle_status`](crate::Controller::handle_status).
    RequestStatus {
        /// The worker's index.
        worker_index: usize,
    },
    /// Exchange [`Hello`](crate::Hello)s with a node over mutual TLS. Both ends pass the result to
    /// [`Controller::add_link`](crate::Controller::add_link), the listener before it answers. The dialer then calls
    /// [`Controller::finish_dial`](crate::Controller::finish_dial), also after a failure.
    Dial {
        /// The node's ID.
        peer: ServerId,
        /// Its process.
        endpoint: Endpoint,
    },
}
