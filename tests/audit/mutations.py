"""Shows that the checker can fail: alters a passing record, and expects each check to notice."""

import sys
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

from check import CHECKS
from events import Record
from exemptions import DETECTION_US, EVICTION_TIMEOUT_US, FAULTS, SHUTDOWN_TIMEOUT_US
from features import MAX_HANDSHAKE_US, MAX_VOICE_INTERVAL_US
from guarantees import MAX_DRAIN_US
from history import History, load_history
from plan import NODES
from takeovers import MAX_TAKEOVER_STALL_US


def find_connection(history: History, workload: str) -> Record:
    """Returns a connection that moved and completed."""
    return next(
        connection
        for connection in history.connections
        if (connection["workload"], connection["outcome"]) == (workload, "completed")
        and len({each["member"] for each in history.ranges[connection["id"]]}) > 1
    )


def find_handoff(history: History) -> tuple[Record, Record]:
    ranges = history.ranges[find_connection(history, "interactive")["id"]]
    index = next(
        index
        for index, each in enumerate(ranges)
        if each["member"] != ranges[0]["member"]
    )
    return ranges[index - 1], ranges[index]


def remove_events(history: History, *kinds: str) -> None:
    history.events = [event for event in history.events if event["kind"] not in kinds]


def alter_crc(history: History) -> None:
    find_connection(history, "interactive")["exchanges"][-1][3] ^= 1


def repeat_request_count(history: History) -> None:
    find_connection(history, "interactive")["exchanges"][-1][4] -= 1


def skip_request_count(history: History) -> None:
    find_connection(history, "interactive")["exchanges"][-1][4] += 1


def reuse_packet_number(history: History) -> None:
    source, target = find_handoff(history)
    target["first_number"] = source["last_number"]


def reuse_initial_packet_number(history: History) -> None:
    connection = find_connection(history, "interactive")
    ranges = history.handshake_ranges[connection["id"], "initial"]
    ranges.append(ranges[-1] | {"member": "node-5"})


def delay_source_packet(history: History) -> None:
    source, target = find_handoff(history)
    source["last_us"] = target["first_us"] + 1


def lose_connection(history: History) -> None:
    find_connection(history, "interactive")["outcome"] = "timed_out"


def delay_echo(history: History) -> None:
    remove_events(history, "overload", *FAULTS)
    connection = find_connection(history, "interactive")
    exchange = connection["exchanges"][0]
    sent_us = history.select_events("drain")[0]["start_us"]
    exchange[:2] = sent_us, sent_us + 300_001
    history.connections = [connection | {"exchanges": [exchange]}]


def delay_echo_during_unrelated_crash(history: History) -> None:
    delay_echo(history)
    drain = history.select_events("drain")[0]
    history.events = [drain | {"kind": "crash", "member": "node-5"}]


def drop_datagram(history: History) -> None:
    remove_events(history, "overflow", *FAULTS)
    find_connection(history, "realtime")["datagrams"][0][1] = 0


def send_reset(history: History) -> None:
    connection = find_connection(history, "interactive")
    history.connections = [connection]
    history.captures["node-1"]["undecryptable"].append(
        [connection["ended_us"], history.ports[connection["id"]][0], 40]
    )


def leave_connection(history: History) -> None:
    drain = next(
        drain for drain in history.select_events("drain") if drain["exit_status"] == 0
    )
    drain["report"]["remaining"] = 1


def truncate_backend_stream(history: History) -> None:
    next(record for record in history.backend if record["event"] == "clean_end")[
        "length"
    ] -= 1


def reopen_backend_socket(history: History) -> None:
    history.backend.append(history.backend[0])


def omit_capture(history: History) -> None:
    del history.ranges[find_connection(history, "interactive")["id"]]


def overstate_confirmed(history: History) -> None:
    report = next(
        drain["report"] for drain in history.select_events("drain") if drain["report"]
    )
    report["confirmed"] = sum(map(len, history.ranges.values())) + 1


def overstate_confirmed_beside_filler(history: History) -> None:
    overstate_confirmed(history)
    history.has_filler = True


def hide_muted_target(history: History) -> None:
    source, target = find_handoff(history)
    period = {"start_us": source["last_us"], "end_us": source["last_us"]}
    drain = next(
        drain for drain in history.select_events("drain") if drain["exit_status"] == 0
    )
    drain.update(period, member=source["member"])
    drain["report"]["confirmed"] = 0
    history.events.append(
        {
            "kind": "mute",
            "member": target["member"],
            "start_us": 0,
            "end_us": target["first_us"] + 1,
        }
    )


def refuse_idle_site(history: History) -> None:
    remove_events(history, "overload")
    drain = history.select_events("drain")[0]
    drain.update(exit_status=3, targets=["node-5"], report=None)
    for member in (drain["member"], "node-5"):
        history.events.append(
            drain
            | {"kind": "load", "member": member, "percent": 1, "connection_count": 1}
        )


def omit_reset(history: History) -> None:
    remove_events(history, "overload", *FAULTS)
    connection = find_connection(history, "interactive")
    connection["outcome"] = "timed_out"
    last = history.ranges[connection["id"]][-1]
    history.events.append(
        {
            "kind": "crash",
            "member": last["member"],
            "start_us": last["last_us"],
            "end_us": last["last_us"],
        }
    )


def add_eviction(history: History, silence_us: int, exit_status: int | None) -> None:
    """Resets an active connection `silence_us` after its owner has fallen silent."""
    remove_events(history, "overload")
    connection = find_connection(history, "interactive")
    last = history.ranges[connection["id"]][-1]
    history.connections = [connection]
    connection["outcome"] = "stateless_reset"
    connection["ended_us"] = last["last_us"] + silence_us
    period = {"start_us": last["last_us"], "end_us": connection["ended_us"]}
    event = {"kind": "eviction", "member": last["member"], "exit_status": exit_status}
    history.events.append(event | period)


def evict_early(history: History) -> None:
    add_eviction(history, EVICTION_TIMEOUT_US - 600_000, 1)


def evict_late(history: History) -> None:
    add_eviction(history, EVICTION_TIMEOUT_US + 2_100_000, 1)


def keep_evicted_process(history: History) -> None:
    add_eviction(history, EVICTION_TIMEOUT_US, None)


def lose_connection_in_eviction_of_other_node(history: History) -> None:
    add_eviction(history, EVICTION_TIMEOUT_US, 1)
    eviction = history.events[-1] | {"member": "node-5"}
    join = {"requested_us": eviction["end_us"], "answered_us": None}
    history.connections[0]["memberships"] = [join]
    history.events = [eviction]


def reset_surviving_connection(history: History) -> None:
    connection = find_connection(history, "interactive")
    connection["outcome"] = "stateless_reset"
    history.connections = [connection]
    history.ports = {connection["id"]: [1]}
    report = {"connections": [{"client_address": "10.1.0.1:1", "server_id": 1}]}
    history.events = [{"kind": "search", "report": report}]


def lose_idle_connection_with_drained_source(history: History) -> None:
    """The connection has moved to node 5 without a packet, and its former owner crashes."""
    lose_connection_in_drain(history, "node-5", 2)
    drain, crash = history.events
    drain.update(exit_status=0, end_us=crash["start_us"] - 1)
    crash["member"] = drain["member"]
    history.has_filler, history.connections[0]["workload"] = True, "dormant"


def close_beside_idle_peers(history: History) -> None:
    connection = find_connection(history, "interactive")
    connection["outcome"] = "closed"
    last = history.ranges[connection["id"]][-1]
    period = {
        "start_us": last["last_us"] - SHUTDOWN_TIMEOUT_US,
        "end_us": last["last_us"],
    }
    history.events += [
        {"kind": "sigterm", "member": last["member"], "exit_status": 0, **period},
        {"kind": "load", "member": "node-5", "percent": 50, **period},
    ]


def close_beside_peers(history: History, percents: list[int]) -> None:
    """Ends a SIGTERM at its timeout, with as many of the other nodes reporting a load as `percents` has."""
    close_beside_idle_peers(history)
    sigterm, load = history.events[-2:]
    peers = (node for node in NODES if node != sigterm["member"])
    history.events = [sigterm] + [
        load | {"member": peer, "percent": percent}
        for peer, percent in zip(peers, percents)
    ]


def close_beside_peers_with_room(history: History) -> None:
    close_beside_peers(history, [95, 95, 75])


def close_beside_silent_peer(history: History) -> None:
    close_beside_peers(history, [95, 95])


def lose_connection_in_drain(
    history: History, member: str, crash_delay_us: int
) -> None:
    """The owner drains to node 5, and `member` crashes that long after the connection's last packet."""
    connection = find_connection(history, "interactive")
    last = history.ranges[connection["id"]][-1]
    crash_us = last["last_us"] + crash_delay_us
    connection.update(outcome="timed_out", ended_us=crash_us + 1)
    history.connections = [connection]
    drain = {"kind": "drain", "targets": ["node-5"], "exit_status": 6}
    history.events = [
        drain | {"member": last["member"], "start_us": 0, "end_us": crash_us},
        create_outage("crash", member, crash_us),
    ]


def lose_connection_with_node_that_was_no_target(history: History) -> None:
    lose_connection_in_drain(history, "node-6", 0)


def lose_connection_long_before_target_crash(history: History) -> None:
    lose_connection_in_drain(history, "node-5", 5_000_000)


def fail_handshake_during_unrelated_crash(history: History) -> None:
    connection = find_connection(history, "interactive")
    connection.update(outcome="timed_out", exchanges=[], verified_bytes=0)
    history.connections = [connection]
    history.events = [create_outage("crash", "node-5", connection["opened_us"])]


def fail_drain_during_router_outage(history: History) -> None:
    drain = history.select_events("drain")[0] | {"exit_status": 6}
    history.events = [drain, create_outage("pause", "router-1", drain["start_us"])]


def fail_sigterm_during_router_outage(history: History) -> None:
    fail_drain_during_router_outage(history)
    history.events[0] |= {"kind": "sigterm", "exit_status": 1, "report": None}


def fail_reported_drain_before_power_off(history: History) -> None:
    drain = next(each for each in history.select_events("drain") if each["report"])
    power_off = create_outage("power-off", drain["member"], drain["start_us"])
    history.events = [drain | {"exit_status": 1}, power_off]


def prolong_drain_during_router_outage(history: History) -> None:
    drain = history.select_events("drain")[0]
    end_us = drain["start_us"] + MAX_DRAIN_US + DETECTION_US + 1
    history.connections = []
    history.events = [
        drain | {"end_us": end_us, "exit_status": 0},
        create_outage("pause", "router-1", drain["start_us"]),
    ]


def delay_echo_while_node_waits_for_a_core(history: History) -> None:
    delay_echo(history)
    history.is_peak = True
    drain = history.select_events("drain")[0]
    history.events.append(drain | {"kind": "overload", "log": "node-1"})


def create_outage(kind: str, member: str, time_us: int) -> Record:
    return {"kind": kind, "member": member, "start_us": time_us, "end_us": time_us}


def delay_handshake(history: History) -> None:
    remove_events(history, "overload", "overflow")
    find_connection(history, "interactive")["connected_us"] += MAX_HANDSHAKE_US


def find_membership(history: History) -> Record:
    memberships: Iterator[Record] = (
        each for connection in history.connections for each in connection["memberships"]
    )
    return max(memberships, key=lambda membership: membership["voice_count"])


def split_room(history: History) -> None:
    find_membership(history)["room_id"] ^= 1


def skip_room_event(history: History) -> None:
    del find_membership(history)["events"][1]


def alter_room_events(history: History) -> None:
    for event in find_membership(history)["events"]:
        event[1] ^= 1


def drop_voice_frame(history: History) -> None:
    remove_events(history, "overflow", *FAULTS)
    # Nothing that the removed faults caused may remain, or the check would report that instead.
    for connection in history.connections:
        connection["memberships"] = [
            each | {"voice_gaps": [], "requested_us": each["answered_us"]}
            for each in connection["memberships"]
            if each["room_id"] is not None
        ]
    membership = find_membership(history)
    membership["voice_gaps"].append(
        [membership["answered_us"] + it for it in (0, MAX_VOICE_INTERVAL_US)]
    )


def fail_join_during_router_outage(history: History) -> None:
    membership = find_membership(history)
    membership["room_id"] = None
    history.connections = [history.connections[0] | {"memberships": [membership]}]
    history.events = [create_outage("pause", "router-1", membership["requested_us"])]


def expire_datagram(history: History) -> None:
    connection = find_connection(history, "realtime")
    sent_us = connection["datagrams"][0][0]
    connection["datagrams"] = [[sent_us, 0]]
    connection["exchanges"][0][:2] = sent_us, sent_us + DETECTION_US
    history.connections = [connection]
    owner = history.list_ranges(connection)[0]["member"]
    expiry = {"log": f"{owner} expired_datagram_frames", "increase": 1}
    history.events = [create_outage("member-drop", owner, sent_us) | expiry]


def shed_datagram_of_light_connection(history: History) -> None:
    expire_datagram(history)
    drop = history.events[0]
    drop["log"] = f"{drop['member']} dropped_packets.overload"


def relay_packet_of_replaced_owner(history: History) -> None:
    source, target = find_handoff(history)
    source["last_us"] = target["first_us"] + 1
    source["offsets_us"][-1] = source["last_us"] - source["first_us"]
    assert history.relayed_ranges is not None
    history.relayed_ranges[source["id"]].append(source)


def relay_handshake_packet_of_replaced_owner(history: History) -> None:
    connection = find_connection(history, "interactive")
    ranges = history.handshake_ranges[connection["id"], "handshake"]
    source = ranges[-1]
    number, time_us = source["last_number"] + 1, source["first_us"] - 1
    successor = {"member": "node-5", "first_number": number, "last_number": number}
    ranges.append(source | successor | {"first_us": time_us, "last_us": time_us})
    assert history.relayed_ranges is not None
    history.relayed_ranges[source["id"]].append(source)


def lose_connection_in_outage(history: History, kind: str) -> None:
    connection = find_connection(history, "interactive")
    last = history.ranges[connection["id"]][-1]
    connection["outcome"] = "timed_out"
    history.connections = [connection]
    history.ranges = {connection["id"]: [last]}
    history.events = [create_outage(kind, last["member"], last["last_us"])]


def lose_replicated_connection_in_crash(history: History) -> None:
    lose_connection_in_outage(history, "crash")


def lose_unprotected_connection_in_pause(history: History) -> None:
    lose_connection_in_outage(history, "pause")
    add_cpu_wait(history, history.events[0]["member"])


def add_cpu_wait(history: History, member: str) -> None:
    history.events.append(history.events[0] | {"kind": "cpu-wait", "log": member})


def list_other_nodes(history: History) -> list[str]:
    return [node for node in NODES if node != history.events[0]["member"]]


def lose_connection_while_unrelated_node_waits_for_a_core(history: History) -> None:
    lose_connection_in_outage(history, "crash")
    standby, unrelated_node, _ = list_other_nodes(history)
    history.events.append(history.events[0] | {"kind": "load", "standbys": [standby]})
    add_cpu_wait(history, unrelated_node)


def lose_connection_in_crashes_of_other_nodes(history: History) -> None:
    lose_connection_in_outage(history, "crash")
    history.events = [
        history.events[0] | {"member": node} for node in list_other_nodes(history)[:2]
    ]


def lose_protected_handshake_in_crash(history: History) -> None:
    lose_connection_in_outage(history, "crash")
    crash_us = history.events[0]["start_us"]
    history.connections[0].update(exchanges=[], verified_bytes=0, connected_us=crash_us)


def drop_datagram_after_takeover(history: History) -> None:
    """The client has completed a round trip with the successor before it sends the datagram."""
    connection = find_connection(history, "realtime")
    first = history.ranges[connection["id"]][0]
    takeover_us = first["last_us"] + 1
    successor = {"member": "node-5", "first_number": 1 << 30, "first_us": takeover_us}
    history.ranges = {connection["id"]: [first, first | successor]}
    connection["exchanges"][0][:2] = takeover_us + 1, takeover_us + 2
    connection["datagrams"] = [[takeover_us + 3, 0]]
    connection["ended_us"] = takeover_us + 2 * DETECTION_US
    history.connections = [connection]
    wait = create_outage("cpu-wait", first["member"], takeover_us)
    history.events = [wait | {"log": first["member"]}]


def stall_until_pause_ends(history: History) -> None:
    connection = find_connection(history, "interactive")
    exchange = connection["exchanges"][0]
    exchange[1] = exchange[0] + MAX_TAKEOVER_STALL_US + 1
    history.events = [create_outage("pause", "node-1", exchange[0])]


REPLICATION_MUTATIONS: dict[str, list[Callable[[History], None]]] = {
    "P1": [alter_crc],
    "P2": [reuse_packet_number],
    "P3": [relay_packet_of_replaced_owner, relay_handshake_packet_of_replaced_owner],
    "P4": [
        lose_replicated_connection_in_crash,
        lose_unprotected_connection_in_pause,
        lose_connection_while_unrelated_node_waits_for_a_core,
        lose_connection_in_crashes_of_other_nodes,
        lose_protected_handshake_in_crash,
    ],
    "P6": [drop_datagram_after_takeover],
    "takeovers": [stall_until_pause_ends],
    "evidence": [omit_capture],
}
MUTATIONS: dict[str, list[Callable[[History], None]]] = {
    "P1": [alter_crc, repeat_request_count, skip_request_count],
    "P2": [reuse_packet_number, reuse_initial_packet_number],
    "P3": [delay_source_packet],
    "P4": [
        lose_connection,
        close_beside_idle_peers,
        close_beside_peers_with_room,
        close_beside_silent_peer,
        lose_connection_with_node_that_was_no_target,
        lose_connection_long_before_target_crash,
        fail_handshake_during_unrelated_crash,
        evict_early,
        lose_connection_in_eviction_of_other_node,
        lose_idle_connection_with_drained_source,
    ],
    "survivors": [reset_surviving_connection],
    "P5": [
        delay_echo,
        delay_echo_during_unrelated_crash,
        delay_echo_while_node_waits_for_a_core,
        prolong_drain_during_router_outage,
    ],
    "P6": [
        drop_datagram,
        expire_datagram,
        shed_datagram_of_light_connection,
        send_reset,
    ],
    "reports": [
        overstate_confirmed,
        overstate_confirmed_beside_filler,
        hide_muted_target,
    ],
    "capacity": [refuse_idle_site],
    "resets": [omit_reset],
    "evictions": [evict_early, evict_late, keep_evicted_process],
    "handshakes": [delay_handshake],
    "rooms": [
        split_room,
        skip_room_event,
        alter_room_events,
        drop_voice_frame,
        fail_join_during_router_outage,
    ],
    "commands": [
        leave_connection,
        fail_drain_during_router_outage,
        fail_sigterm_during_router_outage,
        fail_reported_drain_before_power_off,
    ],
    "gateway": [truncate_backend_stream, reopen_backend_socket],
    "evidence": [omit_capture],
}


def check_mutations(
    probe_directory: Path,
    gateway_directory: Path,
    rooms_directory: Path,
    replication_directory: Path,
) -> None:
    directories = {"gateway": gateway_directory, "rooms": rooms_directory}
    for promise, mutations in MUTATIONS.items():
        for mutate in mutations:
            check_mutation(directories.get(promise, probe_directory), promise, mutate)
    for promise, mutations in REPLICATION_MUTATIONS.items():
        for mutate in mutations:
            check_mutation(replication_directory, promise, mutate)


def check_mutation(
    directory: Path, promise: str, mutate: Callable[[History], None]
) -> None:
    history = load_history(directory, 0)
    mutate(history)
    if not any(CHECKS[promise](history, Counter())):
        sys.exit(f"the check of {promise} missed {mutate.__name__}")
    print(f"the check of {promise} detected {mutate.__name__}")


if __name__ == "__main__":
    check_mutations(*map(Path, sys.argv[1:]))
