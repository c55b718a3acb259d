//! The HTTP authorization callback, on a pool of threads that the node's workers share.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::process::{Resource, getrlimit};
use serde::Deserialize;
use ureq::Agent;
use ureq::tls::TlsConfig;

use super::{AuthorizationRequest, Verdict};
use crate::AuthorizationSettings;

/// The most requests at once. Each has a thread and a socket.
const MAX_THREAD_COUNT: usize = 1024;
const MAX_IDLE_CONNECTION_COUNT: usize = 64;
const THREAD_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_QUEUED_COUNT: usize = 16_384;
const MAX_RESPONSE_SIZE: u64 = 16 << 10;
const MAX_REASON_LENGTH: usize = 200;

struct Job {
    request: AuthorizationRequest,
    queued_at: Instant,
    reply: Box<dyn FnOnce(Verdict) + Send>,
}

/// The body of a 403 response.
#[derive(Deserialize)]
struct Rejection {
    reason: String,
}

/// A handle to the pool. Its threads start on demand, and end when they are idle.
#[derive(Clone)]
pub(super) struct Callback(Arc<Pool>);

struct Pool {
    agent: Agent,
    settings: AuthorizationSettings,
    max_thread_count: usize,
    queue: Mutex<Queue>,
    has_job: Condvar,
}

#[derive(Default)]
struct Queue {
    /// Oldest first.
    jobs: VecDeque<Job>,
    thread_count: usize,
    busy_thread_count: usize,
}

impl Queue {
    /// Under overload, every oldest job would start just before its timeout. The newest then goes
    /// first, so that the threads' time admits as many clients as it can.
    fn take_job(&mut self, now: Instant, timeout: Duration) -> Option<Job> {
        // The connection of an expired job has been closed by its own timer.
        while (self.jobs.pop_front_if(|job| now - job.queued_at >= timeout)).is_some() {}
        match now - self.jobs.front()?.queued_at < timeout / 10 {
            true => self.jobs.pop_front(),
            false => self.jobs.pop_back(),
        }
    }
}

impl Callback {
    pub fn start(settings: &AuthorizationSettings) -> Result<Self> {
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Ok(Self(Arc::new(Pool {
            agent: build_agent(settings)?,
            settings: settings.clone(),
            max_thread_count: (descriptor_limit / 2).min(MAX_THREAD_COUNT as u64) as usize,
            queue: Mutex::default(),
            has_job: Condvar::new(),
        })))
    }

    /// Queues a request. `reply` gets the verdict, at once if the queue is full.
    pub fn authorize(
        &self,
        request: AuthorizationRequest,
        reply: impl FnOnce(Verdict) + Send + 'static,
    ) {
        let mut queue = self.0.lock_queue();
        if queue.jobs.len() >= MAX_QUEUED_COUNT {
            let cause = format!("{MAX_QUEUED_COUNT} callbacks are already queued");
            return reply(Verdict::Failed(cause));
        }
        queue.jobs.push_back(Job {
            request,
            queued_at: Instant::now(),
            reply: Box::new(reply),
        });
        self.0.has_job.notify_one();
        let needed_count = queue.busy_thread_count + queue.jobs.len();
        if queue.thread_count < needed_count.min(self.0.max_thread_count) {
            let pool = self.0.clone();
            let builder = std::thread::Builder::new().name("authorization".to_owned());
            match builder.spawn(move || pool.serve_jobs()) {
                Ok(_) => queue.thread_count += 1,
                Err(_) if queue.thread_count > 0 => {}
                Err(error) => {
                    let verdict = Verdict::Failed(format!("cannot start a thread: {error}"));
                    (queue.jobs.pop_back().into_iter())
                        .for_each(|job| (job.reply)(verdict.clone()));
                }
            }
        }
    }
}

impl Pool {
    fn lock_queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn serve_jobs(&self) {
        let (mut queue, mut idle_since) = (self.lock_queue(), Instant::now());
        loop {
            if let Some(job) = queue.take_job(Instant::now(), self.settings.timeout) {
                queue.busy_thread_count += 1;
                drop(queue);
                let verdict = post_request(&self.agent, &self.settings.url, &job.request);
                (job.reply)(verdict.unwrap_or_else(|error| Verdict::Failed(format!("{error:#}"))));
                (queue, idle_since) = (self.lock_queue(), Instant::now());
                queue.busy_thread_count -= 1;
            } else if idle_since.elapsed() < THREAD_IDLE_TIMEOUT {
                let result = self.has_job.wait_timeout(queue, THREAD_IDLE_TIMEOUT);
                queue = result.unwrap_or_else(PoisonError::into_inner).0;
            } else {
                queue.thread_count -= 1;
                return;
            }
        }
    }
}

fn build_agent(settings: &AuthorizationSettings) -> Result<Agent> {
    let tls = TlsConfig::builder().root_certs(settings.load_root_certificates()?);
    let config = Agent::config_builder()
        .timeout_global(Some(settings.timeout))
        .http_status_as_error(false)
        .max_redirects(0)
        .proxy(None)
        .max_idle_connections(MAX_IDLE_CONNECTION_COUNT)
        .max_idle_connections_per_host(MAX_IDLE_CONNECTION_COUNT)
        // Servers close idle connections after a few seconds, and a POST is not retried.
        .max_idle_age(Duration::from_secs(1))
        .tls_config(tls.build());
    Ok(config.build().into())
}

fn post_request(agent: &Agent, url: &str, request: &AuthorizationRequest) -> Result<Verdict> {
    let body = serde_json::to_vec(request)?;
    let mut response = agent
        .post(url)
        .content_type("application/json")
        .send(&body)?;
    let body = response
        .body_mut()
        .with_config()
        .limit(MAX_RESPONSE_SIZE)
        .read_to_vec()?;
    match response.status().as_u16() {
        200 => Ok(Verdict::Accepted(
            serde_json::from_slice(&body).context("the answer is not a route")?,
        )),
        401 | 403 => {
            let mut reason = serde_json::from_slice(&body)
                .map_or("rejected".to_owned(), |rejection: Rejection| {
                    rejection.reason
                });
            reason.truncate(reason.floor_char_boundary(MAX_REASON_LENGTH));
            Ok(Verdict::Rejected(reason))
        }
        status => bail!("the callback answered with status {status}, not 200, 401 or 403"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_is_served_newest_first_and_expired_jobs_never() {
        let (start_time, timeout) = (Instant::now(), Duration::from_secs(5));
        let get_time = |milliseconds| start_time + Duration::from_millis(milliseconds);
        let create_job = |milliseconds| Job {
            request: AuthorizationRequest {
                connection_id: String::new(),
                client_address: ([127, 0, 0, 1], 1).into(),
                server_name: None,
                protocol: String::new(),
                path: None,
                origin: None,
                first_message: None,
            },
            queued_at: get_time(milliseconds),
            reply: Box::new(drop),
        };
        let mut queue = Queue {
            jobs: [0, 10, 20, 30].map(create_job).into(),
            ..Queue::default()
        };
        for (time, expected) in [
            (30, Some(0)),
            (4_000, Some(30)),
            (5_015, Some(20)),
            (5_015, None),
        ] {
            let job = queue.take_job(get_time(time), timeout);
            assert_eq!(job.map(|job| job.queued_at), expected.map(get_time));
        }
    }
}
