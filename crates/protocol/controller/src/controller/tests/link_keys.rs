//! The peer link keys of a drained node.

use super::*;

use quic_handoff_worker_messages::SiteCommand;

fn count_added_links(site: &Site) -> usize {
    let commands = site.nodes[0].commands.iter();
    (commands.filter(|command| matches!(command, Command::Site(SiteCommand::AddLink { .. }))))
        .count()
}

#[test]
fn drained_node_replaces_each_link_key_once() {
    let mut site = Site::create(&[10, 0, 0], |_, _| {});
    site.exchanges_keys = true;
    site.run_for(Duration::from_secs(2));
    let progress = site.run_drain(DrainOptions::default());
    assert_eq!((progress.moved, count_added_links(&site)), (10, 2));
    site.run_for(Duration::from_secs(21));
    assert_eq!(count_added_links(&site), 4);
    site.run_for(Duration::from_secs(21));
    assert_eq!(count_added_links(&site), 4);
}
