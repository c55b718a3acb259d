//! The handler under test.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use quic_handoff_application::{Instant, StreamId};
use quic_handoff_http3::http::{Request, Response};
use quic_handoff_http3::{Body, Exchange, Exchanges, Handler, RequestId};
use serde::{Deserialize, Serialize};

/// What the handlers of both nodes have seen.
#[derive(Default)]
pub struct Log {
    pub requests: Vec<Request<()>>,
    pub cancelled: Vec<StreamId>,
    pub written_length: usize,
    pub is_result_ready: bool,
    waiting: Vec<RequestId>,
}

#[derive(Default)]
pub struct Server(pub Rc<RefCell<Log>>);

#[derive(Serialize, Deserialize)]
pub enum Task {
    Echo,
    Download {
        offset: usize,
        length: usize,
    },
    Wait,
    /// It keeps its connection busy, and answers when that prepares a freeze.
    Busy,
}

pub fn get_body_byte(offset: usize) -> u8 {
    (offset % 251) as u8
}

impl Handler for Server {
    type State = Task;

    fn handle_request(&mut self, request: Request<()>, exchange: &mut Exchange) -> Option<Task> {
        let log = &mut *self.0.borrow_mut();
        log.requests.push(request.clone());
        match request.uri().path() {
            "/echo" => Some(Task::Echo),
            "/bytes" => {
                let length = request.uri().query()?.parse().ok()?;
                Some(Task::Download { offset: 0, length })
            }
            "/busy" => Some(Task::Busy),
            "/wait" => {
                log.waiting.push(exchange.id());
                Some(Task::Wait)
            }
            _ => {
                exchange.respond(&Response::new("hello"));
                None
            }
        }
    }

    fn resume(&mut self, task: &mut Task, exchange: &mut Exchange) {
        loop {
            let written_length = match task {
                Task::Echo => {
                    let bytes = match exchange.peek() {
                        Body::Data(bytes) => bytes.to_vec(),
                        Body::Finished => return exchange.finish(),
                        Body::Pending | Body::Aborted => return,
                    };
                    let length = exchange.write(&bytes);
                    exchange.consume(length);
                    length
                }
                Task::Download { offset, length } if offset == length => return exchange.finish(),
                Task::Download { offset, length } => {
                    let bytes: Vec<_> = (*offset..*length).take(9000).map(get_body_byte).collect();
                    let length = exchange.write(&bytes);
                    *offset += length;
                    length
                }
                Task::Busy if exchange.connection().is_preparing_freeze() => {
                    return exchange.respond(&Response::new("prepared"));
                }
                Task::Wait | Task::Busy => return,
            };
            if written_length == 0 {
                return;
            }
            self.0.borrow_mut().written_length += written_length;
        }
    }

    fn can_freeze(&self, task: &Task) -> bool {
        !matches!(task, Task::Busy)
    }

    fn cancel(&mut self, id: RequestId, _: Task) {
        self.0.borrow_mut().cancelled.push(id.stream);
    }

    fn poll(&mut self, exchanges: &mut dyn Exchanges<Task>) -> Instant {
        let log = &mut *self.0.borrow_mut();
        if log.is_result_ready {
            let answer = &mut |_: &mut Task, exchange: &mut Exchange| {
                exchange.respond(&Response::new("result"));
            };
            (log.waiting).retain(|id| exchanges.access(*id, answer).is_err());
        }
        exchanges.now() + Duration::from_millis(500)
    }
}
