//! The application's methods that belong to no connection and change nothing. After a panic in one,
//! the worker goes on with a default value, so that its connections can move before the node stops.

use std::cell::Cell;
use std::os::fd::BorrowedFd;

use quic_handoff_application::{Application, Metrics};
use quic_handoff_types::Instant;

use super::{Core, catch_method_panic};

/// The panics of each method, so that one that keeps failing does not disable the others.
#[derive(Default)]
pub(crate) struct QueryPanics {
    list_dependencies: Cell<u64>,
    is_idle: Cell<u64>,
    report_metrics: Cell<u64>,
    next_batch_time: Cell<u64>,
    wake_descriptor: Cell<u64>,
}

impl QueryPanics {
    pub(crate) fn sum_counts(&self) -> u64 {
        self.list_dependencies.get()
            + self.is_idle.get()
            + self.report_metrics.get()
            + self.next_batch_time.get()
            + self.wake_descriptor.get()
    }
}

#[inline]
fn run_query<T>(panic_count: &Cell<u64>, method: impl FnOnce() -> T) -> Option<T> {
    let mut count = panic_count.get();
    let result = catch_method_panic(&mut count, method);
    panic_count.set(count);
    result
}

impl<A: Application> Core<A> {
    pub(crate) fn list_dependencies(&self) -> Vec<String> {
        let method = || self.application.list_dependencies();
        run_query(&self.query_panics.list_dependencies, method).unwrap_or_default()
    }

    pub(crate) fn is_application_idle(&self) -> bool {
        let method = || self.application.is_idle();
        run_query(&self.query_panics.is_idle, method).unwrap_or(true)
    }

    pub(crate) fn collect_application_metrics(&self) -> Metrics {
        let method = || {
            let mut metrics = Metrics::default();
            self.application.report_metrics(&mut metrics);
            metrics
        };
        run_query(&self.query_panics.report_metrics, method).unwrap_or_default()
    }

    #[inline]
    pub(crate) fn get_wake_descriptor(&self) -> Option<BorrowedFd<'_>> {
        let method = || self.application.wake_descriptor();
        run_query(&self.query_panics.wake_descriptor, method).flatten()
    }

    #[inline]
    pub(crate) fn get_next_batch_time(&self) -> Instant {
        let method = || self.application.next_batch_time();
        run_query(&self.query_panics.next_batch_time, method).unwrap_or_default()
    }
}
