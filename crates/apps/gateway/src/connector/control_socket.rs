//! The HTTP API on `control_socket`, through which a backend inspects and closes sessions.

use std::fs::{self, Permissions};
use std::net::Shutdown;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quic_handoff_application::ConnectionKey;
use quic_handoff_io::{HttpRequest, HttpResponse, serve_http_request};
use socket2::SockRef;

use super::session_control::{SessionReply, SessionRequest};
use super::shared::Shared;
use super::worker::Message;
use crate::protocol::{ErrorCode, select_worker};

/// Each serves one request at a time.
const THREAD_COUNT: usize = 8;
/// It exceeds the stall of a handoff.
const NODE_TIMEOUT: Duration = Duration::from_secs(2);
/// The first wait before a request is repeated. It doubles up to [`MAX_RETRY_DELAY`].
const MIN_RETRY_DELAY: Duration = Duration::from_millis(4);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(64);
const MAX_REASON_LENGTH: usize = 255;

/// It is bound beside its path, so that a failed upgrade leaves the old process's socket there.
pub(super) struct ControlSocket {
    listener: Arc<UnixListener>,
    path: PathBuf,
    staged_path: PathBuf,
}

impl ControlSocket {
    pub fn bind(path: &Path, is_takeover: bool) -> Result<Self> {
        let bind = || {
            let file_type = fs::symlink_metadata(path).map(|metadata| metadata.file_type());
            ensure!(
                file_type.ok().is_none_or(|it| it.is_socket()),
                "it exists, and is no socket"
            );
            ensure!(
                is_takeover || UnixStream::connect(path).is_err(),
                "another process serves it"
            );
            let staged_path = path.with_added_extension(format!("{:08x}", rand::random::<u32>()));
            let socket = Self {
                listener: Arc::new(UnixListener::bind(&staged_path)?),
                path: path.to_owned(),
                staged_path,
            };
            fs::set_permissions(&socket.staged_path, Permissions::from_mode(0o660))?;
            Ok(socket)
        };
        bind().with_context(|| format!("cannot use control_socket = {path:?}"))
    }

    pub fn serve(&self, shared: &Arc<Shared>) -> Result<()> {
        for _ in 0..THREAD_COUNT {
            let (listener, shared) = (self.listener.clone(), shared.clone());
            let serve_connections = move || {
                loop {
                    match listener.accept() {
                        Ok((stream, _)) => {
                            serve_http_request(stream.into(), |it| answer_request(&shared, it))
                        }
                        Err(error) if error.kind() == std::io::ErrorKind::InvalidInput => return,
                        Err(_) => std::thread::sleep(MAX_RETRY_DELAY),
                    }
                }
            };
            std::thread::Builder::new()
                .name("control".into())
                .spawn(serve_connections)?;
        }
        Ok(fs::rename(&self.staged_path, &self.path)?)
    }
}

impl Drop for ControlSocket {
    /// `accept` then fails with EINVAL, which ends the threads.
    fn drop(&mut self) {
        let _ = SockRef::from(&*self.listener).shutdown(Shutdown::Both);
        let _ = fs::remove_file(&self.staged_path);
    }
}

fn answer_request(shared: &Shared, request: &HttpRequest) -> HttpResponse {
    let refuse = |cause: String| HttpResponse::from_text("400 Bad Request", &cause);
    let Some(id) = request.path.strip_prefix("/sessions/") else {
        return HttpResponse::from_text(
            "404 Not Found",
            "the path must be /sessions/CONNECTION_ID",
        );
    };
    let Ok(key) = id.parse() else {
        return refuse(format!(
            "connection ID {id:?} must be 14 hexadecimal digits"
        ));
    };
    match request.method.as_str() {
        "GET" | "HEAD" => call_node(shared, key, &SessionRequest::GetPath),
        "DELETE" => {
            let reason = form_urlencoded::parse(request.query.as_bytes())
                .find(|(name, value)| name == "reason" && !value.is_empty())
                .map(|(_, value)| value.into_owned());
            let default_reason = ErrorCode::describe(ErrorCode::ClosedByBackend.to_u64());
            match reason
                .or(default_reason.map(Into::into))
                .unwrap_or_default()
            {
                reason if reason.len() <= MAX_REASON_LENGTH => {
                    call_node(shared, key, &SessionRequest::Close(reason))
                }
                reason => refuse(format!(
                    "reason of {} bytes must have at most {MAX_REASON_LENGTH}",
                    reason.len()
                )),
            }
        }
        _ => HttpResponse::refuse_method("GET, HEAD, DELETE"),
    }
}

/// Repeats `request` until the node has answered or has ended the session.
fn call_node(shared: &Shared, key: ConnectionKey, request: &SessionRequest) -> HttpResponse {
    let worker = &shared.workers[usize::from(select_worker(key, shared.workers.len()))];
    let (sender, replies) = crossbeam_channel::unbounded();
    let (sender, deadline) = (Arc::new(sender), Instant::now() + NODE_TIMEOUT);
    let (mut delay, mut has_existed) = (MIN_RETRY_DELAY, false);
    while Instant::now() < deadline {
        worker.send(Message::ControlSession(
            key,
            request.clone(),
            Arc::downgrade(&sender),
        ));
        let retry_time = Instant::now() + delay;
        while let Ok(reply) = replies.recv_deadline(retry_time) {
            match (reply, request) {
                (SessionReply::Pending, _) => has_existed = true,
                (SessionReply::Path(report), _) => {
                    let json = serde_json::to_string(&report).expect("each field is a JSON value");
                    return HttpResponse::from_body("application/json", json + "\n");
                }
                (SessionReply::Absent, SessionRequest::Close(_)) if has_existed => {
                    return HttpResponse::from_status("200 OK");
                }
                (SessionReply::Absent, _) => {
                    return HttpResponse::from_text(
                        "404 Not Found",
                        &format!("there is no session {key}"),
                    );
                }
            }
        }
        delay = MAX_RETRY_DELAY.min(2 * delay);
    }
    let cause = format!("the node of session {key} has not answered within {NODE_TIMEOUT:?}");
    HttpResponse::from_text("504 Gateway Timeout", &cause)
}
