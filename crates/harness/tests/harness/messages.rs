//! Delivery reports while the directory's answers are late.

use std::time::Duration;

use quic_handoff_application::Delivery;

use crate::match_server::{MatchServer, connect_session, run_commands};

#[test]
fn late_answer_about_an_absent_group_fails_no_message_from_after_its_creation() {
    // About half of the names have their home on the other node.
    for name in ["a", "b", "c", "d", "e", "f"] {
        let session = &mut connect_session(MatchServer::default());
        session.add_client();
        let (post, join) = (format!("post {name}"), format!("join {name}"));
        session.set_peer_delay(Duration::from_millis(100));
        run_commands(session, 0, &[&post]);
        session.step();
        run_commands(session, 1, &[&join]);
        let is_joined = (0..20).any(|_| {
            let is_joined = run_commands(session, 1, &[]) == "Joined";
            if !is_joined {
                session.step();
            }
            is_joined
        });
        assert!(is_joined);
        run_commands(session, 0, &[&post]);
        session.run_for(Duration::from_secs(2));
        let deliveries = &session.get_application(0).deliveries;
        assert_eq!(deliveries[1], Delivery::Delivered, "{name}");
    }
}
