//! Pauses in which a node's clients may have timed out.

use super::*;

#[test]
fn pause_of_an_interim_node_before_its_drain_is_a_possible_loss() {
    for (is_interim, pause_s, expected) in [(true, 13, true), (true, 2, false), (false, 13, false)]
    {
        let mut site = Site::start(&[20, 0], |_, _| {});
        if is_interim {
            site.nodes[0].controller.enter_standby();
            site.nodes[0].controller.leave_standby();
        }
        site.now += Duration::from_secs(pause_s);
        site.nodes[0].status.connection_count = 0;
        site.run_for(Duration::from_secs(2));
        let progress = site.run_drain(DrainOptions::default());
        assert_eq!(progress.has_losses(), expected, "{progress:?}");
    }
}
