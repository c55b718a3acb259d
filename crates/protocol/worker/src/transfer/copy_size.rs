//! How much of a connection or a group a copy can take before the freeze.

use quic_handoff_application::Application;
use quic_handoff_types::ConnectionKey;
use std::panic::{AssertUnwindSafe, catch_unwind};

use super::copies::MIN_COPY_SIZE;
use crate::connections::{ApplicationSession, Core};
use crate::groups::Groups;

/// The members of the group `key`, or else the connection `key`.
pub(super) fn list_unit_connections<A: Application>(
    groups: &Groups<A>,
    key: ConnectionKey,
) -> Vec<ConnectionKey> {
    match groups.is_group(key) {
        true => groups.get_members(key).to_vec(),
        false => vec![key],
    }
}

/// How many bytes of a connection's or a group's snapshot a copy can take. It is at least 1 if
/// the snapshot travels in parts, which follow a copy.
pub(super) fn count_copyable_bytes<A: Application>(
    groups: &mut Groups<A>,
    core: &mut Core<A>,
    unit: ConnectionKey,
) -> usize {
    let keys = list_unit_connections(groups, unit);
    let group = groups.is_group(unit).then_some(&unit);
    let byte_count: usize = (keys.iter().chain(group))
        .map(|key| count_connection_bytes(groups, core, *key))
        .sum();
    byte_count.max(core.table.needs_parts(&keys).into())
}

pub(super) fn count_connection_bytes<A: Application>(
    groups: &mut Groups<A>,
    core: &mut Core<A>,
    key: ConnectionKey,
) -> usize {
    let sizes = measure_copyable_parts(groups, core, key).into_iter();
    sizes.filter(|&size| size >= MIN_COPY_SIZE).sum()
}

/// The sizes of the connection's stream bytes and of its application's state.
pub(super) fn measure_copyable_parts<A: Application>(
    groups: &mut Groups<A>,
    core: &mut Core<A>,
    key: ConnectionKey,
) -> [usize; 2] {
    if groups.is_group(key) {
        return [0, groups.estimate_state_size(key)];
    }
    let slot = core.table.find_by_key(key);
    let Some((metadata, connection, ApplicationSession::Established(state))) =
        slot.and_then(|slot| core.table.get_running(slot))
    else {
        return [0; 2];
    };
    let estimate_size = AssertUnwindSafe(|| core.application.estimate_state_size(state));
    let state_size = catch_unwind(estimate_size).unwrap_or(0);
    let state_size = state_size.max(metadata.saved_state_size as usize);
    [connection.count_copyable_bytes(), state_size]
}
