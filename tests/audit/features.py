"""The checks of drain reports, resets, upgrades and rooms, in the form of those in guarantees.py."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from statistics import median

from events import Record
from exemptions import (
    FAULTS,
    MIN_FULL_PERCENT,
    OUTAGES,
    can_be_target,
    extend_by_recovery,
    get_time_slots,
    list_exempt_slots,
    list_path_outages,
    list_permitted_overflows,
    list_permitted_overloads,
    list_time_slots,
)
from guarantees import (
    ACTIVE_WORKLOADS,
    MAX_STALL_US,
    Counts,
    describe_connection,
    describe_drops,
)
from history import History, find_overlapping
from plan import NODES
from silent_moves import list_owner_crashes, may_move_silently

# These may have missed a drain, and then return with the IDs of a node that has stopped.
SILENT_WORKLOADS = ("idle", "unreachable", "dormant")
LOSS_FIELDS = ("lost", "unrecovered", "lost_groups", "has_unknown_losses")
# A client confirms its target by acknowledging a packet of this length.
CONFIRMATION_LENGTH = 1200
MAX_RESET_DELAY_US = 1_000_000
JOIN_TIMEOUT_US = 5_000_000
# A client sends a frame every 40 to 60 ms, and its thread can be late.
MAX_VOICE_INTERVAL_US = 100_000
INITIAL_PROBE_TIMEOUT_US = 1_000_000
# The time of the second retransmission.
MAX_HANDSHAKE_US = 3 * INITIAL_PROBE_TIMEOUT_US


def list_handoffs(history: History) -> Iterator[tuple[Record, Record, Record]]:
    """Yields the connection and two adjacent packet ranges for each change of sender."""
    for connection in history.connections:
        for earlier, later in pairwise(history.list_ranges(connection)):
            if earlier["member"] != later["member"]:
                yield connection, earlier, later


def check_reports(history: History, counts: Counts) -> Iterator[str]:
    """A drain claims no more than the wire shows, and leaves no active client on a muted target."""
    handoffs = list(list_handoffs(history))
    for drain in history.select_events("drain"):
        report, source = drain["report"] or {}, drain["member"]
        if "confirmed" not in report:  # The command failed, or is of release 8a0f9d9.
            continue
        counts["confirmed"] += report["confirmed"]
        counts["failed_targets"] += len(report["failed_targets"])
        has_losses = any(report.get(name) for name in LOSS_FIELDS)
        if drain["exit_status"] == (0 if has_losses else 6):
            yield f"the exit status contradicts the report: {drain}"
        # A second command joins a drain in progress, and reports all of it.
        start_us = (
            max(
                event["start_us"]
                for event in history.select_events("start", "undrain")
                if event["member"] == source and event["end_us"] <= drain["start_us"]
            )
            if history.captures
            else 0
        )
        departures = [
            (connection, earlier, later)
            for connection, earlier, later in handoffs
            if earlier["member"] == source and later["first_us"] >= start_us
        ]
        visible_count = sum(
            later["first_us"] <= drain["end_us"] + history.clock_uncertainty_us
            for *_, later in departures
        )
        # An open handshake can pass through the source without a packet from it.
        visible_count += sum(
            earlier["space"] == "handshake"
            and source not in (earlier["member"], later["member"])
            and drain["start_us"] <= later["first_us"] <= drain["end_us"]
            for _, earlier, later in handoffs
        )
        if history.has_filler:
            visible_count += count_filler_confirmation_requests(history, drain)
        if history.captures and report["confirmed"] > visible_count:
            yield f"targets had sent for only {visible_count} connections: {drain}"
        for mute in history.select_events("mute"):
            is_covered = (
                mute["start_us"] < drain["start_us"]
                and drain["end_us"] < mute["end_us"]
            )
            if not is_covered or drain["exit_status"] != 0:
                continue
            counts["drains_with_muted_target"] += 1
            for connection, earlier, later in departures:
                if (
                    later["member"] == mute["member"]
                    and earlier["last_us"] <= drain["end_us"] <= later["first_us"]
                    # A join moves a connection to its room, whatever the drain does.
                    and not any(
                        join["requested_us"]
                        <= later["first_us"]
                        <= (join["answered_us"] or connection["ended_us"])
                        for join in connection["memberships"]
                    )
                    and connection["workload"] in ACTIVE_WORKLOADS
                ):
                    yield f"{describe_connection(connection)} was left on the muted {mute['member']} by {drain}"


def count_filler_confirmation_requests(history: History, drain: Record) -> int:
    """The full-size packets that possible targets sent to the filler, whose keys are not recorded."""
    return sum(
        length >= CONFIRMATION_LENGTH
        and drain["start_us"] <= time_us <= drain["end_us"]
        for member, capture in history.captures.items()
        if can_be_target(member, drain)
        for time_us, _, length in capture["undecryptable"]
    )


def check_capacity(history: History, counts: Counts) -> Iterator[str]:
    """Without an outage, a drain is refused before it moves anything, and only if its targets are full."""
    outages = extend_by_recovery(history.select_events(*OUTAGES))
    samples = history.select_events("load")
    if any(each["connection_count"] for each in samples):
        counts["median_load_percent"] = round(
            median(each["percent"] for each in samples if each["connection_count"])
        )
        counts["max_load_percent"] = round(max(each["percent"] for each in samples))
    for drain in history.select_events("drain"):
        if drain["exit_status"] != 3 or find_overlapping(
            outages, drain["start_us"], drain["end_us"]
        ):
            continue
        targets = drain.get("targets") or set(NODES) - {drain["member"]}
        counts["refused_drains"] += 1
        if (drain["report"] or {}).get("moved"):
            yield f"a refused drain moved connections: {drain}"
        recent = find_overlapping(
            samples, drain["start_us"] - 1_500_000, drain["end_us"]
        )
        total_percent = sum(
            max(
                (each["percent"] for each in recent if each["member"] == member),
                default=0,
            )
            for member in (drain["member"], *targets)
        )
        is_overloaded = find_overlapping(
            history.select_events("overload"),
            drain["start_us"] - 1_500_000,
            drain["end_us"],
        )
        if total_percent < MIN_FULL_PERCENT * len(targets) and not is_overloaded:
            yield f"a drain was refused at a total load of {total_percent}%: {drain}"


def check_resets(history: History, counts: Counts) -> Iterator[str]:
    """Active clients of a crashed node are reset within 1 s of the proof, and silent ones later."""
    # With replication, P4 requires that they survive instead.
    if history.has_mixed_releases or history.has_replication:
        return
    faults = extend_by_recovery(history.select_events(*FAULTS))
    delays = list_permitted_overloads(history)
    for crash in history.select_events("crash"):
        proof_us = min(
            (
                event["end_us"]
                for event in history.select_events(
                    "start", "report-exit", "declare-dead"
                )
                if event["member"] == crash["member"]
                and not event.get("exit_status")
                and event["start_us"] > crash["start_us"]
            ),
            default=crash["end_us"],
        )
        # The client's probe timeout has backed off meanwhile, and only a packet gets a reset.
        deadline_us = 2 * proof_us - crash["start_us"] + MAX_RESET_DELAY_US
        if len(find_overlapping(faults, crash["start_us"], deadline_us)) > 1:
            continue
        is_timed = not find_overlapping(
            delays, crash["start_us"] - 1_000_000, deadline_us
        )
        for connection in history.connections:
            ranges = history.ranges.get(connection["id"])
            if (
                connection["outcome"] == "completed"
                or not connection["exchanges"]
                or not ranges
            ):
                continue
            if not (
                crash in list_owner_crashes(history, connection)
                if may_move_silently(history, connection)
                else ranges[-1]["member"] == crash["member"]
            ):
                continue
            if (
                connection["workload"] in SILENT_WORKLOADS
                and ranges[-1]["last_us"] <= crash["end_us"] <= connection["ended_us"]
                and not have_all_nodes_restarted(history, connection)
            ):
                counts["silent_resets_expected"] += 1
                if connection["outcome"] != "stateless_reset":
                    yield f"{describe_connection(connection)} got no reset after the crash at {crash['start_us']}"
            if (
                connection["workload"] not in ACTIVE_WORKLOADS
                or abs(ranges[-1]["last_us"] - crash["start_us"]) > MAX_STALL_US
            ):
                continue
            counts["resets_expected"] += 1
            delay_ms = (connection["ended_us"] - proof_us) // 1000
            counts["max_reset_ms"] = max(counts["max_reset_ms"], delay_ms)
            is_late = is_timed and connection["ended_us"] > deadline_us
            if is_late or connection["outcome"] != "stateless_reset":
                yield f"{describe_connection(connection)} ended as {connection['outcome']}, {delay_ms} ms after the proof that {crash['member']} was dead"


def have_all_nodes_restarted(history: History, connection: Record) -> bool:
    """If so, no running node may have heard the process that issued the client's IDs."""
    starts = find_overlapping(
        history.select_events("start"), connection["opened_us"], connection["ended_us"]
    )
    return {start["member"] for start in starts} >= set(NODES)


def check_handshakes(history: History, counts: Counts) -> Iterator[str]:
    """Outside an outage of its own path, a handshake needs at most one retransmission."""
    outages = list_path_outages(history)
    periods = list_permitted_overloads(history) + list_permitted_overflows(history)
    for connection, untimed in list_exempt_slots(history, periods):
        opened_us, connected_us = connection["opened_us"], connection["connected_us"]
        if connected_us is None or connection["workload"] == "slow-handshake":
            continue
        delay_us = connected_us - opened_us
        counts["max_handshake_ms"] = max(counts["max_handshake_ms"], delay_us // 1000)
        # No record shows which node an unanswered Initial packet was routed to.
        retransmitted_us = opened_us + INITIAL_PROBE_TIMEOUT_US
        if (
            delay_us > MAX_HANDSHAKE_US
            and not find_overlapping(outages, retransmitted_us, retransmitted_us)
            and untimed.isdisjoint(
                get_time_slots(retransmitted_us, opened_us + MAX_HANDSHAKE_US)
            )
        ):
            yield f"{describe_connection(connection)}: the handshake begun at {opened_us} took {delay_us} us"


def check_rooms(history: History, counts: Counts) -> Iterator[str]:
    """G1 to G3: one room for a name, one order of its events for all members, and no lost voice."""
    outages = extend_by_recovery(history.select_events(*OUTAGES))
    # A voice frame also depends on its speaker's path, which the listener's record lacks.
    lossy = list_time_slots(
        list_path_outages(history) + list_permitted_overflows(history)
    )
    crcs: dict[tuple[int, int], int] = {}
    # For each name and `room_id`, a period in which that room certainly ran.
    periods: dict[str, dict[int, tuple[int, int]]] = defaultdict(dict)
    for connection in history.connections:
        name = describe_connection(connection)
        memberships = connection["memberships"]
        leave_times = [each["requested_us"] for each in memberships[1:]]
        for membership, left_us in zip(
            memberships, [*leave_times, connection["ended_us"]]
        ):
            room_id, answered_us = membership["room_id"], membership["answered_us"]
            if answered_us is None:
                continue
            counts["joins" if room_id is not None else "failed_joins"] += 1
            is_late = (
                answered_us
                > membership["requested_us"] + JOIN_TIMEOUT_US + MAX_STALL_US
            )
            causes = find_overlapping(outages, membership["requested_us"], answered_us)
            # A router holds no room and no part of the directory, so its outage only delays a join.
            has_faulty_node = any(each["member"] in NODES for each in causes)
            if room_id is None and not has_faulty_node or is_late and not causes:
                yield f"{name}: a join failed or was late, and no outage explains that, at {answered_us}"
            if room_id is None:
                continue
            counts["room_events"] += len(membership["events"])
            counts["voice_frames"] += membership["voice_count"]
            if any(
                later[0] != earlier[0] + 1
                for earlier, later in pairwise(membership["events"])
            ):
                yield f"{name}: the events of room {room_id} are not consecutive"
            for sequence, crc in membership["events"]:
                if crcs.setdefault((room_id, sequence), crc) != crc:
                    yield f"{name}: event {sequence} of room {room_id} differs between members"
            for start_us, end_us in membership["voice_gaps"]:
                # A new member can get a late frame whose successors the room had already sent.
                if (
                    start_us < answered_us
                    and end_us < answered_us + MAX_VOICE_INTERVAL_US
                ):
                    continue
                # A handoff can reorder frames, and a member that has left gets no late one.
                due_us = end_us + MAX_STALL_US
                if due_us < left_us and lossy.isdisjoint(
                    get_time_slots(start_us, due_us)
                ):
                    yield f"{name}: voice frames sent between {start_us} and {end_us} were lost; {describe_drops(history, start_us, due_us)}"
            rooms = periods[membership["name"]]
            start_us, end_us = rooms.get(room_id, (answered_us, 0))
            rooms[room_id] = (
                min(start_us, answered_us),
                max(end_us, membership["last_chat_us"]),
            )
    for name, rooms in periods.items():
        for earlier, later in pairwise(sorted(rooms.values())):
            if later[0] < earlier[1]:
                yield f"two rooms named {name} ran at once, in {earlier} and {later}"
