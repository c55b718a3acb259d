//! The steps that empty the interim node: into the new node, or back into the old one.

use std::ops::ControlFlow;
use std::thread::sleep;
use std::time::{Duration, Instant};

use quic_handoff_admin::{DrainOptions, DrainProgress, NodeState, Request, TimeoutAction};

use super::{
    FALLBACK_TIMEOUT, POLL_INTERVAL, Progress, REFUSAL_TIMEOUT, RETRY_INTERVAL, Stage, Step,
    Takeover, describe_unready, expect_status, reach_stage,
};
use crate::{Error, Node};

/// How long the interim node of a failed upgrade offers its connections before it closes them.
const RETURN_TIMEOUT: Duration = Duration::from_secs(10);

impl Takeover<'_> {
    pub(super) fn start_successor(&mut self) -> Progress {
        match (self.start_successor)() {
            Ok(node) => {
                // Only the bound ports prove that the old process has ended.
                self.record_exit();
                (self.successor, self.failure) = (Some(node), None);
                self.is_successor_receiving = false;
                Ok(ControlFlow::Continue(()))
            }
            Err(error) => {
                if self.interim.node.has_stopped() {
                    self.failure = Some(error.to_string());
                    return self.empty_interim();
                }
                // It is the only node of this machine until an attempt succeeds.
                if self.step >= Step::CheckingTarget && self.interim.poll_readiness()? {
                    self.interim.leave_standby();
                }
                Err(error.to_string())
            }
        }
    }

    pub(super) fn drain_to_successor(&mut self) -> Progress {
        if let Some(node) = self.successor.take_if(|node| node.has_stopped()) {
            let error = node.wait().err().unwrap_or(Error::Stopped);
            if self.is_successor_receiving {
                self.record_loss(format!(
                    "the new node failed, with an unknown number of connections: {error}"
                ));
            }
            return Err(error.to_string());
        }
        let error = match self.hand_over_to_successor() {
            Err(error) if self.has_failed_for(FALLBACK_TIMEOUT) => error,
            result => return result,
        };
        let progress = (self.empty_interim()).map_err(|_| error.clone())?;
        self.successor.iter().for_each(Node::start_receiving);
        self.failure = Some(format!(
            "the new node did not take every connection, so other nodes did: {error}"
        ));
        Ok(progress)
    }

    fn hand_over_to_successor(&mut self) -> Progress {
        let successor = self.config.server_id;
        if let Some(node) = (self.successor.as_ref()).filter(|_| !self.is_successor_receiving) {
            // A join takes a moment, which must not count as a failure.
            let deadline = Instant::now() + 2 * RETRY_INTERVAL;
            while !expect_status(node.send_takeover_request(Request::GetStatus)?)?.is_ready {
                if Instant::now() >= deadline {
                    return Err(describe_unready(successor));
                }
                sleep(POLL_INTERVAL);
            }
            node.start_receiving();
            self.is_successor_receiving = true;
            reach_stage(self.interim.id, Stage::NewNodeReady);
        }
        if self.interim.is_in_standby || self.interim.node.has_stopped() {
            return self.empty_interim();
        }
        let mut is_cancelled = false;
        let result = (self.interim).run_drain_until(Request::HandOver { successor }, || {
            is_cancelled = !self.has_tried_other_nodes
                && self.successor.as_ref().is_some_and(|node| {
                    (self.successor_panics).poll_during_drain(node, self.connection_count)
                });
            is_cancelled
        });
        match result {
            Err(_) if is_cancelled => self.drain_to_other_nodes(),
            result => result.map(ControlFlow::Break),
        }
    }

    /// Keeps the remaining connections from a new node whose application is broken. There is one
    /// attempt: the interim node cannot stay, so the new node gets those that no other node takes.
    fn drain_to_other_nodes(&mut self) -> Progress {
        self.has_tried_other_nodes = true;
        let targets = self.interim.list_other_nodes(self.config.server_id)?;
        if targets.is_empty() {
            return Ok(ControlFlow::Continue(()));
        }
        self.interim.run_drain(Request::StartDrain(DrainOptions {
            targets,
            ..create_drain_options(self.config.drain.timeout, TimeoutAction::Keep)
        }))?;
        self.failure =
            Some("the new node closed too many connections, so other nodes took the rest".into());
        Ok(ControlFlow::Break(()))
    }

    /// Empties the interim node after a failure. A drained predecessor is never undrained.
    pub(super) fn return_connections(&mut self) -> Progress {
        let may_close = self.has_failed_for(RETURN_TIMEOUT);
        let empty_interim = |takeover: &mut Self| match may_close {
            true => takeover.close_interim(RETURN_TIMEOUT),
            false => takeover.empty_interim(),
        };
        // A cordoned node takes no handoffs. It cordons itself again if the reservation ends.
        let is_cordoned = self.predecessor.status.state == NodeState::Cordoned;
        if !is_cordoned || self.interim.is_in_standby {
            return empty_interim(self);
        }
        // The drain shows whether this has taken effect.
        let _ = self.predecessor.change_state(&Request::Undrain);
        let mut progress = empty_interim(self);
        let deadline = Instant::now() + REFUSAL_TIMEOUT;
        while progress.is_err() && Instant::now() < deadline {
            sleep(POLL_INTERVAL);
            progress = empty_interim(self);
        }
        if let Err(error) = self.predecessor.change_state(&Request::Cordon) {
            tracing::warn!(error, "the old node has not confirmed its cordon");
        }
        progress
    }

    /// Drains the interim node to the node with the old ID, or else to the others.
    pub(super) fn empty_interim(&mut self) -> Progress {
        self.drain_interim(self.config.drain.timeout, TimeoutAction::Keep)
    }

    /// Like [`Self::empty_interim`], but closes the connections that remain after `timeout`.
    pub(super) fn close_interim(&mut self, timeout: Duration) -> Progress {
        self.drain_interim(timeout, TimeoutAction::Close)
    }

    fn drain_interim(&mut self, timeout: Duration, on_timeout: TimeoutAction) -> Progress {
        let options = DrainOptions {
            preferred_targets: vec![self.config.server_id],
            ..create_drain_options(timeout, on_timeout)
        };
        if self.interim.is_in_standby {
            self.interim.announce_departure(options);
        } else if self.interim.node.has_stopped() {
            self.record_loss(
                "the interim node failed, with an unknown number of connections".into(),
            );
        } else if let Err(error) = self.interim.run_drain(Request::StartDrain(options)) {
            let has_closed = |drain: &DrainProgress| drain.closed > 0 && drain.remaining == 0;
            if !self.interim.drains.last().is_some_and(has_closed) {
                return Err(error);
            }
        }
        Ok(ControlFlow::Break(()))
    }
}

fn create_drain_options(timeout: Duration, on_timeout: TimeoutAction) -> DrainOptions {
    DrainOptions {
        timeout_ms: timeout.as_millis().try_into().unwrap_or(u64::MAX),
        on_timeout,
        ..DrainOptions::default()
    }
}
