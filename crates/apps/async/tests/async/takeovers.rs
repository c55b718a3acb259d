//! A crash of the owner in each step of a script.

use quic_handoff_async::error_code::INTERRUPTED;
use quic_handoff_harness::{Handoffs, StreamEnd};

use crate::support::{Site, TestServer, create_bytes};

#[test]
fn request_is_answered_or_interrupted_and_never_runs_twice() {
    let mut interrupted_count = 0;
    for step in 3..14 {
        let mut site = Site::start(TestServer::default(), Handoffs::CrashInStep(step));
        site.run_for(60);
        site.session.set_reading(false);
        let download = site.send(0, "0 bytes 2000000");
        site.session.set_reading(true);
        let streams = Vec::from_iter((0..6).map(|index| site.send(0, &format!("150 buy {index}"))));
        site.run_for(3000);
        for (index, stream) in streams.into_iter().enumerate() {
            let effect_count = site.count_effects(&format!("150 buy {index}"));
            match site.get_reply(0, stream).1 {
                Some(StreamEnd::Finished) => assert_eq!(effect_count, 1),
                end => {
                    assert_eq!(end, Some(StreamEnd::Reset(INTERRUPTED)), "step {step}");
                    assert!(effect_count <= 1);
                    interrupted_count += 1;
                }
            }
        }
        let reply = &site.session.transcript().streams[&download];
        let is_interrupted = reply.end == Some(StreamEnd::Reset(INTERRUPTED));
        assert!(
            is_interrupted || reply.bytes == create_bytes(2_000_000),
            "step {step}"
        );
    }
    assert!(interrupted_count > 0);
}

#[test]
fn interrupted_load_and_timer_run_again() {
    for step in 4..14 {
        let mut site = Site::start(TestServer::default(), Handoffs::CrashInStep(step));
        site.send_all(&[(0, "0 timer 200"), (0, "0 join arena")]);
        site.run_for(4000);
        site.send(0, "0 chat hello");
        site.run_for(120);
        assert_eq!(site.get_pushes(0), "timer;hello;", "step {step}");
    }
}
