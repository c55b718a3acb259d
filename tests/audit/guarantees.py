"""One function for each promise. Each yields its violations, and counts what it has examined."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from events import Record
from exemptions import (
    DETECTION_US,
    DRAINS,
    FAULTS,
    LINK_FAULTS,
    MIN_EVICTION_SILENCE_US,
    OUTAGES,
    SHUTDOWN_TIMEOUT_US,
    can_be_target,
    explain_missing_standby,
    extend_by_recovery,
    find_interrupted_drain,
    get_time_slots,
    list_descheduled_nodes,
    list_exempt_slots,
    list_full_shutdowns,
    list_handshake_outages,
    list_owners,
    list_path_outages,
    list_permitted_overflows,
    list_permitted_overloads,
    list_takeover_times,
    list_time_slots,
)
from history import History, find_overlapping
from member import CANARY_COUNT
from silent_moves import list_owner_crashes, may_move_silently

Counts = Counter[str]

TIMED_WORKLOADS = (
    "interactive",
    "shared-socket",
    "short-lived",
    "idle",
    "dormant",
    "realtime",
    "busy",
    "rooms",
    "gateway",
)
# These clients send at least every 100 ms.
ACTIVE_WORKLOADS = ("interactive", "busy", "realtime", "rooms")
MAX_STALL_US = 300_000
MAX_DRAIN_US = 10_000_000
MAX_IN_DOUBT = 512
# The interim node of an upgrade in place has its server ID plus this.
INTERIM_ID_OFFSET = 32768
# That client ignores the first answer, and repeats its Initial packet after 1 s.
SLOW_HANDSHAKE_US = 1_000_000


def check_delivery(history: History, counts: Counts) -> Iterator[str]:
    for connection in history.connections:
        name, exchanges = describe_connection(connection), connection["exchanges"]
        counts["connections"] += 1
        counts["echoes"] += len(exchanges)
        counts["ticks"] += connection["tick_count"]
        counts["verified_bytes"] += connection["verified_bytes"]
        if connection["outcome"] in ("corrupted", "protocol_violation"):
            yield f"{name}: {connection['detail']}"
        if any(
            sent_crc != stream_crc for _, _, sent_crc, stream_crc, _, _ in exchanges
        ):
            yield f"{name}: a stream_crc differs from the CRC of what was sent"
        request_counts = {request_count for *_, request_count, _ in exchanges}
        if len(request_counts) != len(exchanges):
            yield f"{name}: a request_count is repeated"
        elif connection["outcome"] == "completed" and request_counts != set(
            range(1, len(exchanges) + 1)
        ):
            yield f"{name}: request_count has a gap"
        if any(reply_count > 1 for _, reply_count in connection["datagrams"]):
            yield f"{name}: a datagram was answered twice"


def check_packet_numbers(history: History, counts: Counts) -> Iterator[str]:
    """Stricter than P2: a number may not repeat even under another key generation."""
    for ranges in (*history.ranges.values(), *history.handshake_ranges.values()):
        counts["decrypted_packets"] += sum(
            each["last_number"] - each["first_number"] + 1 for each in ranges
        )
        for earlier, later in pairwise(ranges):
            if later["first_number"] <= earlier["last_number"]:
                yield f"packet numbers repeat in {earlier} and {later}"


def check_single_sender(history: History, counts: Counts) -> Iterator[str]:
    handshakes = [
        ranges
        for (_, space), ranges in history.handshake_ranges.items()
        if space == "handshake"
    ]
    for ranges in handshakes:
        counts["moved_handshakes"] += len({each["member"] for each in ranges}) > 1
    for ranges in (*history.ranges.values(), *handshakes):
        last_sent_us: dict[str, int] = {}
        counts["handoffs_on_wire"] += sum(
            earlier["member"] != later["member"] for earlier, later in pairwise(ranges)
        )
        if history.relayed_ranges is not None:
            yield from check_fence(history, ranges, history.relayed_ranges, counts)
            continue
        for current in ranges:
            sender = current["member"]
            for member, time_us in last_sent_us.items():
                if (
                    member != sender
                    and time_us > current["first_us"] + history.clock_uncertainty_us
                ):
                    yield f"{member} sent a lower packet number at {time_us}, after {current}"
            last_sent_us[sender] = max(last_sent_us.get(sender, 0), current["last_us"])


def check_fence(
    history: History,
    ranges: list[Record],
    relayed_ranges: dict[int, list[Record]],
    counts: Counts,
) -> Iterator[str]:
    """No router sends a packet that left its node after another node had sent a higher number."""
    first_sent_us: dict[str, int] = {}
    for current in reversed(ranges):
        sender = current["member"]
        others = (each for member, each in first_sent_us.items() if member != sender)
        deadline_us: int = min([*others, current["last_us"]])
        deadline_us += history.clock_uncertainty_us
        first_us: int = current["first_us"]
        first_sent_us[sender] = min(first_sent_us.get(sender, first_us), first_us)
        if current["last_us"] <= deadline_us:
            continue
        for number, offset_us in enumerate(
            current["offsets_us"], current["first_number"]
        ):
            if (delay_us := first_us + offset_us - deadline_us) <= 0:
                continue
            if any(
                each["space"] == current["space"]
                and each["first_number"] <= number <= each["last_number"]
                for each in relayed_ranges[current["id"]]
            ):
                yield f"a router sent packet {number} of connection {current['id']}, which left {sender} {delay_us} us after its successor's first, at {deadline_us}"
            else:
                counts["fenced_packets"] += 1


def check_survival(history: History, counts: Counts) -> Iterator[str]:
    """Only a crash, an eviction, or the timeout of a SIGTERM in a full site, may end an established connection."""
    crashes = [
        event
        for event in history.select_events("crash")
        if event["member"].startswith("node")
    ]
    # An upgrade in place leaves its connections with the same member.
    drains = [
        each for each in history.select_events(*DRAINS) if each["kind"] != "upgrade"
    ]
    shutdowns = list_full_shutdowns(history)
    in_doubt_counts: Counter[int] = Counter()
    for connection in history.connections:
        if connection["outcome"] == "completed":
            continue
        if any(is_closed_by(history, connection, each) for each in shutdowns):
            counts["closed_in_full_site"] += 1
            continue
        description = f"{describe_connection(connection)} ended as {connection['outcome']} {connection['detail']!r}"
        opened_us, ranges = (
            connection["opened_us"],
            history.ranges.get(connection["id"]),
        )
        has_reply = connection["exchanges"] or connection["verified_bytes"]
        delay_us = (
            SLOW_HANDSHAKE_US if connection["workload"] == "slow-handshake" else 0
        )
        # Every outage is shorter than the time for which a client repeats its Initial packet.
        is_answered = connection["outcome"] == "closed" or history.list_ranges(
            connection
        )
        # A standby has each handshake whose Handshake packets have left its node.
        is_protected = history.has_replication and history.list_ranges(connection)
        if (
            is_answered
            and not has_reply
            and not is_protected
            and find_overlapping(
                list_handshake_outages(history, connection),
                opened_us,
                (connection["connected_us"] or opened_us + delay_us) + MAX_STALL_US,
            )
        ):
            counts["handshakes_lost_to_faults"] += 1
            continue
        if is_protected:
            if limit := explain_replicated_loss(history, connection):
                counts[f"lost_with_{limit}"] += 1
            else:
                last = history.list_ranges(connection)[-1]
                yield f"{description}, although it had a standby; {last['member']} sent last, at {last['last_us']}"
            continue
        if not ranges:
            yield description
            continue
        last_sender, last_us = ranges[-1]["member"], ranges[-1]["last_us"]
        if is_ended_by_eviction(history, connection):
            counts["lost_with_evicted_node"] += 1
            continue
        if may_move_silently(history, connection):
            if list_owner_crashes(history, connection):
                counts["lost_with_crashed_owner"] += 1
            else:
                yield f"{description}, and no possible owner crashed; {last_sender} sent last, at {last_us}"
            continue
        causes = find_overlapping(
            crashes, last_us - history.clock_uncertainty_us, connection["ended_us"]
        )
        handoffs = [
            drain
            for drain in drains
            if drain["member"] == last_sender and drain["end_us"] >= last_us
        ]
        # A safe drain moved the connection, so a later crash of its source explains nothing.
        moved_us = min(
            (drain["end_us"] for drain in handoffs if drain["exit_status"] == 0),
            default=connection["ended_us"],
        )
        # A new owner announces its connection IDs at once, unless earlier ones are unacknowledged.
        silent_until_us = (
            connection["ended_us"]
            if connection["workload"] == "unreachable"
            else moved_us + DETECTION_US
        )
        if any(
            crash["member"] == last_sender and crash["start_us"] <= moved_us
            for crash in causes
        ):
            counts["lost_with_crashed_owner"] += 1
        elif handoffs and (
            targets := [
                crash
                for crash in find_overlapping(
                    causes, handoffs[0]["start_us"], silent_until_us
                )
                if any(can_be_target(crash["member"], drain) for drain in handoffs)
                and may_have_frozen_in_fault(history, connection)
            ]
        ):
            counts["lost_with_crashed_target"] += 1
            in_doubt_counts[targets[0]["start_us"]] += 1
            drain = handoffs[0]
            if (
                drain["exit_status"] == 0
                and "confirmed" in (drain.get("report") or {})
                and drain["start_us"]
                < targets[0]["start_us"]
                < drain["end_us"] - DETECTION_US
            ):
                yield f"{description}, but its drain reported no loss: {drain}"
        elif any(
            join["answered_us"] is None
            and find_overlapping(
                extend_by_recovery(crashes),
                join["requested_us"],
                join["requested_us"] + MAX_STALL_US,
            )
            for join in connection["memberships"]
        ):
            counts["lost_joining_crashed_node"] += 1
        else:
            yield f"{description}; {last_sender} sent last, at {last_us}"
    for time_us, count in in_doubt_counts.items():
        if count > MAX_IN_DOUBT:
            yield f"the crash of a target at {time_us} lost {count} connections of a source"


def is_ended_by_eviction(history: History, connection: Record) -> bool:
    """Whether the connection outlived the eviction's timeout on the silent node, or was joining a room as that fell silent."""
    last_range = history.ranges[connection["id"]][-1]
    return any(
        connection["ended_us"] >= eviction["start_us"] + MIN_EVICTION_SILENCE_US
        and last_range["last_us"] <= eviction["end_us"]
        and (
            last_range["member"] == eviction["member"]
            or any(
                join["answered_us"] is None
                and abs(join["requested_us"] - eviction["start_us"]) <= MAX_STALL_US
                for join in connection["memberships"]
            )
        )
        for eviction in history.select_events("eviction")
    )


def check_remaining_connections(history: History, counts: Counts) -> Iterator[str]:
    """A connection that a node still holds at the end has not died with a crashed one."""
    holders = {
        int(each["client_address"].split(":")[-1]): each["server_id"]
        for search in history.select_events("search")
        for each in (search["report"] or {}).get("connections", [])
    }
    counts["found_connections"] = len(holders)
    use_counts = Counter(port for ports in history.ports.values() for port in ports)
    for connection in history.connections:
        for port in history.ports[connection["id"]]:
            if (
                port in holders
                and use_counts[port] == 1
                and connection["outcome"] != "completed"
            ):
                yield f"{describe_connection(connection)} ended as {connection['outcome']}, although node-{holders[port]} held it after the last crash"


def explain_replicated_loss(history: History, connection: Record) -> str | None:
    """Names the limit that applied in a node's outage, if one can have silenced the connection."""
    last_us = max(each["last_us"] for each in history.list_ranges(connection))
    is_active = connection["workload"] in ACTIVE_WORKLOADS
    for outage in find_overlapping(
        extend_by_recovery(history.select_events(*OUTAGES)),
        last_us - history.clock_uncertainty_us,
        last_us + DETECTION_US if is_active else connection["ended_us"],
    ):
        limit = explain_missing_standby(history, connection, outage)
        # A connection without a standby outlasts any other single outage on its owner.
        is_fatal = outage["kind"] == "crash" or limit == "second_failure"
        if limit and is_fatal and outage["member"].startswith("node"):
            return limit
    return None


def may_have_frozen_in_fault(history: History, connection: Record) -> bool:
    """An active client gets packets until its handoff or a fault. A much later crash did not silence it."""
    last_us = history.ranges[connection["id"]][-1]["last_us"]
    return connection["workload"] not in ACTIVE_WORKLOADS or bool(
        find_overlapping(
            extend_by_recovery(history.select_events(*FAULTS))
            + list_permitted_overloads(history),
            last_us - history.clock_uncertainty_us,
            last_us + DETECTION_US,
        )
    )


def is_closed_by(history: History, connection: Record, sigterm: Record) -> bool:
    """Whether the node kept the connection until the timeout, and then told its client."""
    ranges = history.list_ranges(connection)
    # A client that receives nothing at that moment misses the close.
    may_miss_close = connection["workload"] in ("unreachable", "slow-handshake")
    outcomes = ("closed", "timed_out", "unanswered") if may_miss_close else ("closed",)
    return (
        bool(ranges)
        and ranges[-1]["member"] == sigterm["member"]
        and sigterm["start_us"] + SHUTDOWN_TIMEOUT_US
        <= ranges[-1]["last_us"]
        <= sigterm["end_us"]
        and connection["outcome"] in outcomes
    )


def check_stall(history: History, counts: Counts) -> Iterator[str]:
    """Times small echoes until 5 s after each drain or outage, unless that is on their path."""
    outages = list_path_outages(history)
    outage_slots = list_time_slots(outages)
    timed = list_time_slots(
        [
            event | {"end_us": event["end_us"] + 5_000_000}
            for event in history.select_events(*DRAINS, *OUTAGES)
        ]
    )
    ids_in_doubt = defaultdict(set)
    for connection, untimed in list_exempt_slots(
        history, list_permitted_overloads(history)
    ):
        if connection["workload"] not in TIMED_WORKLOADS:
            continue
        previous_server_id = None
        for sent_us, received_us, _, _, _, server_id in connection["exchanges"]:
            slots = get_time_slots(sent_us, received_us)
            has_moved = previous_server_id not in (None, server_id)
            previous_server_id = server_id
            if timed.isdisjoint(slots) or not untimed.isdisjoint(slots):
                continue
            delay_us = received_us - sent_us
            if delay_us > MAX_STALL_US:
                if drain := find_interrupted_drain(
                    history, connection, sent_us, received_us
                ):
                    ids_in_doubt[drain["start_us"]].add(connection["id"])
                    continue
                yield f"{describe_connection(connection)}: the echo sent at {sent_us} took {delay_us} us"
            counts["timed_echoes"] += 1
            counts["timed_during_outages"] += slots.start in outage_slots
            counts["timed_handoffs"] += has_moved
            counts["max_echo_ms"] = max(counts["max_echo_ms"], delay_us // 1000)
    for start_us, ids in ids_in_doubt.items():
        counts["stalled_in_doubt"] += len(ids)
        if len(ids) > MAX_IN_DOUBT:
            yield f"a failed target stalled {len(ids)} connections of the drain at {start_us}"
    for drain in history.select_events("drain", "sigterm"):
        causes = find_overlapping(outages, drain["start_us"], drain["end_us"])
        duration_us = drain["end_us"] - drain["start_us"]
        if not causes:
            counts["max_drain_ms"] = max(counts["max_drain_ms"], duration_us // 1000)
        elif drain["exit_status"] != 0 or any(
            each["kind"] == "crash" and each["member"].startswith("node")
            for each in causes
        ):
            # `check_commands` examines a failure. A node's crash lasts until its death is proven.
            continue
        # An outage extends the bound by the time for which it affects the drain.
        bound_us = MAX_DRAIN_US + sum(
            each["end_us"] - max(each["start_us"], drain["start_us"]) for each in causes
        )
        if duration_us > bound_us and drain not in list_full_shutdowns(history):
            yield f"a planned drain took {duration_us} us: {drain}"


def check_forwarding(history: History, counts: Counts) -> Iterator[str]:
    """Datagrams are never retransmitted, so each reply shows that its packet was not dropped."""
    counts["network_lost_bytes"] = sum(
        event["increase"] for event in history.select_events("network-loss")
    )
    live_periods = defaultdict(list)
    lost_ports = set()
    for connection, lossy in list_exempt_slots(
        history, list_permitted_overflows(history)
    ):
        end_us = connection["ended_us"]
        if connection["outcome"] == "completed":
            for port in history.ports[connection["id"]]:
                live_periods[port].append(
                    {"start_us": connection["connected_us"], "end_us": end_us}
                )
        else:
            lost_ports.update(history.ports[connection["id"]])
            # A lost connection was live until its last reply.
            end_us = max(
                (exchange[1] for exchange in connection["exchanges"]), default=0
            )
        for sent_us, reply_count in connection["datagrams"]:
            due_us = sent_us + MAX_STALL_US
            if due_us + DETECTION_US < end_us and lossy.isdisjoint(
                get_time_slots(sent_us, due_us)
            ):
                counts["datagrams"] += 1
                if reply_count or find_interrupted_drain(
                    history, connection, sent_us, due_us
                ):
                    continue
                if is_shed(history, connection, sent_us):
                    counts["shed_datagrams"] += 1
                elif is_owner_replaced_in_overload(history, connection, sent_us):
                    counts["lost_with_descheduled_owner"] += 1
                else:
                    yield f"{describe_connection(connection)}: no reply to the datagram sent at {sent_us}; {describe_drops(history, sent_us, due_us)}"
    for member, capture in history.captures.items():
        for time_us, port, _ in capture["undecryptable"]:
            counts["undecryptable_packets"] += 1
            periods = live_periods[port]
            is_live = periods and find_overlapping(periods, time_us, time_us) == periods
            if is_live and port not in lost_ports:
                yield f"{member} sent live port {port} a reset or an undecryptable packet at {time_us}"


def is_shed(history: History, connection: Record, sent_us: int) -> bool:
    """An overloaded worker drops and counts datagrams of the connections that use the most CPU time."""
    if connection["workload"] != "hot":
        return False
    period = {"start_us": sent_us, "end_us": sent_us + DETECTION_US}
    names = {
        f"{owner} dropped_packets.overload"
        for owner in list_owners(history, connection, period)
    }
    drops = find_overlapping(history.select_events("member-drop"), **period)
    return any(drop["log"] in names for drop in drops)


def is_owner_replaced_in_overload(
    history: History, connection: Record, sent_us: int
) -> bool:
    """An owner that waits for a core until its standby takes over has had a pause."""
    # The pause begins after the last echo that the owner answered. The successor's first round trip ends it.
    exchanges = connection["exchanges"]
    return history.has_replication and any(
        abs(time_us - sent_us) < DETECTION_US
        and not any(
            sent_us < request_us
            and reply_us < time_us
            or time_us < request_us
            and reply_us < sent_us
            for request_us, reply_us, *_ in exchanges
        )
        and not list_descheduled_nodes(
            history, time_us - DETECTION_US, time_us
        ).isdisjoint(
            list_owners(
                history, connection, {"start_us": time_us, "end_us": time_us - 1}
            )
        )
        for time_us in list_takeover_times(history, connection)
    )


def check_commands(history: History, counts: Counts) -> Iterator[str]:
    counts.update(
        event["kind"]
        for event in history.select_events(
            *FAULTS, *DRAINS, "power-off", "cordon", "load-keys"
        )
    )
    for problem in history.select_events("problem"):
        yield f"{problem['member']}: {problem['description']}"
    outages = extend_by_recovery(history.select_events(*OUTAGES))
    restarts = extend_by_recovery(
        history.select_events("power-off", "sigterm", "start")
    )
    # The event ends with the old process, and the second step takes about as long as the first.
    upgrades = extend_by_recovery(history.select_events("upgrade"))
    link_faults = extend_by_recovery(history.select_events(*LINK_FAULTS))
    undrains = history.select_events("undrain")
    for drain in history.select_events("drain", "sigterm"):
        start_us, end_us, report = (
            drain["start_us"],
            drain["end_us"],
            drain.get("report"),
        )
        if (
            report
            and drain["exit_status"] == 0
            and report["remaining"] + report["closed"] > 0
        ):
            yield f"exit status 0 with connections left or closed: {drain}"
        faulty = {
            each["member"] for each in find_overlapping(outages, start_us, end_us)
        }
        if drain["member"] in faulty:
            continue
        # `check_capacity` examines a refusal.
        expected = {0, 3}
        # A router's outage cuts off a target whose own link to the source has a fault.
        has_faulty_target = any(
            can_be_target(member, drain) for member in faulty
        ) or bool(faulty and find_overlapping(link_faults, start_us, end_us))
        if has_faulty_target:
            expected.add(6)
        # Another member's outage explains a timeout only if it left the drain less than 10 s.
        if find_overlapping(outages, end_us - MAX_DRAIN_US, end_us) and faulty:
            expected.add(4)
        if any(
            event["member"] == drain["member"]
            for event in find_overlapping(undrains, start_us, end_us)
        ):
            expected.add(5)
        if any(
            event["member"] == drain["member"]
            for event in find_overlapping(upgrades, start_us, start_us)
        ):
            expected.add(1)
        # An outage can delay a restarted node's join.
        restarted_us = start_us - MAX_DRAIN_US if faulty else start_us
        if any(
            event["member"] == drain["member"]
            for event in find_overlapping(restarts, restarted_us, start_us - 1)
        ):
            expected.add(1)
        # The plan kills a node when an earlier drain ends, which this command may have joined.
        # A command that has printed its report had not lost its node.
        if not report and any(
            event["member"] == drain["member"]
            for event in find_overlapping(
                history.select_events("power-off"), start_us, end_us - 1
            )
        ):
            expected.add(1)
        has_unexplained_loss = report and report["lost"] and not has_faulty_target
        if drain["exit_status"] not in expected or has_unexplained_loss:
            yield f"a drain failed, and no outage explains that: {drain}"
    for command in history.select_events("rebalance", "canary", "cordon", "upgrade"):
        if command["exit_status"] != 0:
            yield f"a command failed: {command}"
        elif command["kind"] == "canary" and command["report"]["moved"] > CANARY_COUNT:
            yield f"drain --limit={CANARY_COUNT} moved more connections: {command}"


def check_gateway(history: History, counts: Counts) -> Iterator[str]:
    sockets = defaultdict(list)
    for record in history.backend:
        sockets[record["id"]].append((record["event"], record["length"]))
    for connection in history.connections:
        if connection["workload"] != "gateway":
            continue
        events, sent_length = sockets[connection["id"]], connection["sent_length"]
        counts["backend_sockets"] += bool(events)
        is_lost = connection["outcome"] != "completed"
        match events:
            case [("opened", _), ("clean_end", length)] if (
                connection["has_sent_fin"] and length == sent_length
            ):
                pass
            case [("opened", _), ("reset", length)] if (
                is_lost and length <= sent_length
            ):
                counts["backend_resets"] += 1
            case [] if is_lost and connection["verified_bytes"] == 0:
                pass
            case _:
                yield f"{describe_connection(connection)} sent {sent_length} bytes; the backend saw {events}"


def check_secrets(history: History, _: Counts) -> Iterator[str]:
    for member, capture in history.captures.items():
        for location in capture["leaks"]:
            yield f"{member} exposed a TLS secret in {location}"


def check_evidence(history: History, counts: Counts) -> Iterator[str]:
    """An incomplete record could hide a violation."""
    if not any(connection["verified_bytes"] for connection in history.connections):
        yield "no connection carried data"
    if not any(drain["exit_status"] == 0 for drain in history.select_events(*DRAINS)):
        yield "no drain succeeded"
    for member, capture in history.captures.items():
        if capture["drop_count"]:
            yield f"the capture of {member} lost {capture['drop_count']} packets"
    # A firewall drops packets before the capture, and the next owner retransmits their replies.
    muted = {event["member"] for event in history.select_events("mute", "isolate")}
    # Only the capture that has a Retry packet yields the Initial keys after it.
    retried_ids = {
        each for capture in history.captures.values() for _, each in capture["retries"]
    }
    counts["retried_handshakes"] = len(retried_ids)
    for connection in history.connections if history.captures else []:
        senders = muted | {
            each["member"] for each in history.ranges.get(connection["id"], [])
        }
        if (
            missing := {
                f"node-{exchange[-1] % INTERIM_ID_OFFSET}"
                for exchange in connection["exchanges"]
                if connection["workload"] != "gateway"
                and not may_be_sent_by_successor(history, connection, exchange)
            }
            - senders
        ):
            yield f"{describe_connection(connection)}: no packet of {missing} was decrypted"
        relayed_ranges = history.relayed_ranges
        if (
            relayed_ranges is not None
            and connection["verified_bytes"]
            and all(
                each["space"] != "application"
                for each in relayed_ranges[connection["id"]]
            )
        ):
            yield f"{describe_connection(connection)}: no packet of a router was decrypted"
        spaces = (
            ["handshake"]
            if connection["id"] in retried_ids
            else ["initial", "handshake"]
        )
        for space in spaces if connection["connected_us"] else ():
            if (connection["id"], space) not in history.handshake_ranges:
                yield f"{describe_connection(connection)}: no {space} packet was decrypted"


def may_be_sent_by_successor(
    history: History, connection: Record, exchange: list[int]
) -> bool:
    """A standby sends the replies that its owner had committed, which name that owner."""
    return history.has_replication and any(
        exchange[0] <= time_us <= exchange[1]
        for time_us in list_takeover_times(history, connection)
    )


def describe_drops(history: History, start_us: int, end_us: int) -> str:
    """Names the drop counters that rose in the period. That explains a loss, and permits none."""
    events = history.select_events(
        "network-loss", "interface-drop", "overflow", "member-drop"
    )
    drops = [
        f"{event['kind']} {event['log']} +{event['increase']}"
        for event in find_overlapping(events, start_us, end_us)
    ]
    return ", ".join(drops) or "no drop counter rose"


def describe_connection(connection: Record) -> str:
    return f"{connection['workload']} connection {connection['id']}"
