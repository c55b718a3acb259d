//! The futures of one worker, with their timeouts. They outlive their connections, so that a close
//! never interrupts a handler between two effects.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures_util::future::{AbortHandle, Abortable, LocalBoxFuture};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use quic_handoff_application::Instant;
use tokio::runtime::Handle;

use crate::{Error, Result};

/// Increases with each task of a worker.
pub(crate) type TaskId = u64;
pub(crate) type PanicPayload = Box<dyn Any + Send>;
/// The tasks that have been pending. Only [`Tasks::poll`] touches it.
pub(crate) type TaskSet = FuturesUnordered<LocalBoxFuture<'static, ()>>;

pub(crate) enum Failure {
    Error(Error),
    Timeout,
    Panic(PanicPayload),
}

struct RunningTask {
    /// [`Instant::NEVER`] until the next poll, which has the worker's clock.
    start_time: Instant,
    abort_handle: AbortHandle,
}

pub(crate) struct Tasks {
    pub(crate) runtime: Handle,
    timeout: Duration,
    next_id: Cell<TaskId>,
    /// The time of the latest poll.
    now: Cell<Instant>,
    /// Tasks that the next poll adds to the [`TaskSet`].
    incoming: RefCell<Vec<(TaskId, LocalBoxFuture<'static, ()>)>>,
    running: RefCell<BTreeMap<TaskId, RunningTask>>,
    pub(crate) error_count: Cell<u64>,
    pub(crate) timeout_count: Cell<u64>,
}

impl Tasks {
    pub(crate) fn new(runtime: Handle, timeout: Duration) -> Self {
        Self {
            runtime,
            timeout,
            next_id: Cell::default(),
            now: Cell::default(),
            incoming: RefCell::default(),
            running: RefCell::default(),
            error_count: Cell::default(),
            timeout_count: Cell::default(),
        }
    }

    pub(crate) fn allocate_id(&self) -> TaskId {
        self.next_id.replace(self.next_id.get() + 1)
    }

    /// Polls `future` at once, so that a handler that awaits nothing replies with the acknowledgment.
    /// `finish` gets its result and its duration.
    pub(crate) fn spawn<T: 'static>(
        self: &Rc<Self>,
        id: TaskId,
        future: impl Future<Output = Result<T>> + 'static,
        finish: impl FnOnce(Result<T, Failure>, Duration) + 'static,
    ) {
        let mut future = Box::pin(future);
        let first_poll = {
            let _guard = self.runtime.enter();
            // The next poll registers the actual waker.
            (AssertUnwindSafe(&mut future).catch_unwind())
                .poll_unpin(&mut Context::from_waker(Waker::noop()))
        };
        if let Poll::Ready(result) = first_poll {
            return finish(self.record_result(result.map(Some)), Duration::ZERO);
        }
        let (abort_handle, registration) = AbortHandle::new_pair();
        let task = RunningTask {
            start_time: Instant::NEVER,
            abort_handle,
        };
        self.running.borrow_mut().insert(id, task);
        let tasks = self.clone();
        let run = async move {
            // The inner block drops the future, whose destructors can panic too.
            let abortable = async { Abortable::new(future, registration).await.ok() };
            let result = AssertUnwindSafe(abortable).catch_unwind().await;
            let duration = tasks.get_duration(id);
            tasks.running.borrow_mut().remove(&id);
            finish(tasks.record_result(result), duration);
        };
        self.incoming.borrow_mut().push((id, run.boxed_local()));
    }

    fn record_result<T>(
        &self,
        result: Result<Option<Result<T>>, PanicPayload>,
    ) -> Result<T, Failure> {
        match result.map_err(Failure::Panic)? {
            Some(Ok(value)) => Ok(value),
            Some(Err(error)) => {
                tracing::debug!(error = ?error.to_string(), "a handler failed");
                self.error_count.update(|count| count + 1);
                Err(Failure::Error(error))
            }
            None => {
                tracing::warn!(handler_timeout = ?self.timeout, "dropped a handler at its timeout");
                self.timeout_count.update(|count| count + 1);
                Err(Failure::Timeout)
            }
        }
    }

    /// Runs the tasks that have been woken or have timed out.
    pub(crate) fn poll(&self, now: Instant, set: &mut TaskSet, waker: &Waker) {
        self.now.set(now);
        let mut running = self.running.borrow_mut();
        for (id, future) in self.incoming.borrow_mut().drain(..) {
            running.entry(id).and_modify(|task| task.start_time = now);
            set.push(future);
        }
        (running.values())
            .take_while(|task| now - task.start_time >= self.timeout)
            .for_each(|task| task.abort_handle.abort());
        drop(running);
        if !set.is_empty() {
            let _guard = self.runtime.enter();
            while set.poll_next_unpin(&mut Context::from_waker(waker)) == Poll::Ready(Some(())) {}
        }
    }

    pub(crate) fn next_timeout(&self) -> Instant {
        let running = self.running.borrow();
        (running.values().next()).map_or(Instant::NEVER, |task| task.start_time + self.timeout)
    }

    /// How long the task `id` had been running at the latest poll.
    pub(crate) fn get_duration(&self, id: TaskId) -> Duration {
        let running = self.running.borrow();
        (running.get(&id)).map_or(Duration::ZERO, |task| self.now.get() - task.start_time)
    }

    pub(crate) fn has_incoming(&self) -> bool {
        !self.incoming.borrow().is_empty()
    }

    pub(crate) fn count_running(&self) -> usize {
        self.running.borrow().len()
    }

    /// Breaks the reference cycles of tasks that no poll has taken.
    pub(crate) fn drop_incoming(&self) {
        drop(self.incoming.take());
    }
}
