"""The periods in which a fault, or an overload of the test machine, permits a delay or a loss."""

from collections.abc import Iterator
from functools import cache
from itertools import compress, pairwise

from events import Record
from history import History, find_overlapping
from plan import EVICTION_TIMEOUT_S, NODES

OUTAGES = ("crash", "pause", "isolate", "mute")
LINK_FAULTS = ("cut-link", "one-way-cut", "lossy-link")
FAULTS = (*OUTAGES, *LINK_FAULTS)
DRAINS = (
    "drain",
    "sigterm",
    "rollout",
    "rebalance",
    "canary",
    "partial-drain",
    "restart",
    "upgrade",
)
# Members notice a dead node or a cut link within 1.4 s.
DETECTION_US = 1_500_000
# The default of `drain.timeout`.
SHUTDOWN_TIMEOUT_US = 30_000_000
# Placement fills 85% of a worker. Below this share, a refusal for lack of capacity is wrong.
MIN_FULL_PERCENT = 70
# At the end of a SIGTERM, placement fills 95%. A target that never reaches this share has room.
MIN_SHUTDOWN_PERCENT = 85
EVICTION_TIMEOUT_US = EVICTION_TIMEOUT_S * 1_000_000
# The timeout counts from the node's latest renewal of its lease, which is up to 500 ms old.
MIN_EVICTION_SILENCE_US = EVICTION_TIMEOUT_US - 500_000
# With replication, connections are protected again within this time after a failure.
PROTECTION_US = 1_000_000
# A successor continues above the packet numbers that the owner had reserved. A handoff skips none.
MIN_TAKEOVER_GAP = 64


def list_takeover_times(history: History, connection: Record) -> list[int]:
    return [
        later["first_us"]
        for earlier, later in pairwise(
            # The first owner may have sent no 1-RTT packet.
            [{"last_number": 0}, *history.ranges.get(connection["id"], [])]
        )
        if later["first_number"] - earlier["last_number"] > MIN_TAKEOVER_GAP
    ]


def explain_missing_standby(
    history: History, connection: Record, outage: Record
) -> str | None:
    """Names the documented limit of replication that applies to the connection in `outage`."""
    start_us = outage["start_us"]
    period = start_us - PROTECTION_US, start_us + PROTECTION_US
    owners = list_owners(history, connection, outage | {"end_us": period[1]})
    # A batch in doubt depends on its target as on an owner.
    if outage["member"] not in owners and not any(
        drain["member"] in owners and can_be_target(outage["member"], drain)
        for drain in find_overlapping(history.select_events(*DRAINS), *period)
    ):
        return None
    faults = extend_by_detection(history.select_events(*FAULTS))
    if any(
        each["member"] != outage["member"]
        or each["kind"] in LINK_FAULTS
        or each["start_us"] < start_us - PROTECTION_US
        for each in find_overlapping(faults, *period)
    ):
        return "second_failure"
    if is_unreachable_through_two_takeovers(history, connection, start_us):
        return "unanswered_takeovers"
    # An owner that waits for a core is replaced, and its successor has no standby at first.
    samples = find_overlapping(
        history.select_events("load"), period[0] - DETECTION_US, start_us
    )
    partners = owners.union(
        *(each["standbys"] for each in samples if each["member"] in owners)
    )
    if partners & list_descheduled_nodes(history, period[0], start_us):
        return "descheduled_standby"
    return None


def is_unreachable_through_two_takeovers(
    history: History, connection: Record, time_us: int
) -> bool:
    """Such a connection gets no standby until its client has answered the successor."""
    times = [
        each for each in list_takeover_times(history, connection) if each < time_us
    ]
    return (
        connection["workload"] == "unreachable"
        and len(times) >= 2
        and not any(
            times[-2] + PROTECTION_US < reply_us < time_us - PROTECTION_US
            for _, reply_us, *_ in connection["exchanges"]
        )
    )


def list_descheduled_nodes(history: History, start_us: int, end_us: int) -> set[str]:
    waits = find_overlapping(history.select_events("cpu-wait"), start_us, end_us)
    return {wait["log"] for wait in waits}


def extend_by_detection(faults: list[Record]) -> list[Record]:
    """A crash lasts until the other members have noticed it."""
    return [
        fault | {"end_us": fault["end_us"] + DETECTION_US * (fault["kind"] == "crash")}
        for fault in faults
    ]


def list_exempt_slots(
    history: History, periods: list[Record]
) -> Iterator[tuple[Record, set[int]]]:
    """Yields each connection, with the slots of the outages and `periods` that concern it."""
    outages = list_path_outages(history)
    has_ecmp = bool(history.select_events("ecmp-route"))

    @cache
    def list_slots(
        selection: tuple[bool, ...], machine_index: int, thread_index: int
    ) -> set[int]:
        own_periods = (
            period
            for period in periods
            if period.get("machine_index") in (None, machine_index)
            and period.get("thread_index") in (None, thread_index)
        )
        return list_time_slots([*compress(outages, selection), *own_periods])

    for connection in history.connections:
        selection = tuple(
            has_ecmp
            or outage["member"].startswith("router")
            or outage["member"] in list_owners(history, connection, outage)
            for outage in outages
        )
        yield (
            connection,
            list_slots(
                selection, connection["machine_index"], connection["thread_index"]
            ),
        )


def list_owners(history: History, connection: Record, period: Record) -> set[str]:
    """The owners during `period`, and just before it: the client may still use their IDs."""
    owners: set[str] = set()
    for each in history.list_ranges(connection):
        if each["first_us"] <= period["start_us"] - DETECTION_US:
            owners.clear()
        if each["first_us"] <= period["end_us"]:
            owners.add(each["member"])
    return owners


def find_interrupted_drain(
    history: History, connection: Record, start_us: int, end_us: int
) -> Record | None:
    """A drain that may have had the connection in doubt with a failed target, during the period."""
    for outage in find_overlapping(list_path_outages(history), start_us, end_us):
        owners = list_owners(history, connection, outage)
        for drain in find_overlapping(
            history.select_events(*DRAINS),
            outage["start_us"],
            min(end_us, outage["end_us"]),
        ):
            if drain["member"] in owners:
                return drain
    return None


def list_full_shutdowns(history: History) -> list[Record]:
    """Each SIGTERM that reached its timeout, while every other node reported that it was full."""
    shutdowns = []
    for sigterm in history.select_events("sigterm"):
        deadline_us = sigterm["start_us"] + SHUTDOWN_TIMEOUT_US
        samples = find_overlapping(
            history.select_events("load"), deadline_us - DETECTION_US, deadline_us
        )
        peers = {each["member"] for each in samples}.union(NODES) - {sigterm["member"]}
        loads = (
            [each["percent"] for each in samples if each["member"] == peer] or [0]
            for peer in peers
        )
        is_full = all(
            min(percents) >= MIN_FULL_PERCENT and max(percents) >= MIN_SHUTDOWN_PERCENT
            for percents in loads
        )
        has_timed_out = deadline_us <= sigterm["end_us"] <= deadline_us + DETECTION_US
        if has_timed_out and is_full:
            shutdowns.append(sigterm)
    return shutdowns


def list_permitted_overloads(history: History) -> list[Record]:
    """A peak load runs on idle cores, so a member's wait for a core is the site's own doing there."""
    return [
        event
        for event in history.select_events("overload")
        if not history.is_peak or event.get("log", "clients") == "clients"
    ]


def can_be_target(member: str, drain: Record) -> bool:
    return (
        member.startswith("node")
        and member != drain["member"]
        and member in drain.get("targets", [member])
    )


def list_handshake_outages(history: History, connection: Record) -> list[Record]:
    """The outages of routers, of the nodes that answered the handshake, and of their targets."""
    outages = extend_by_recovery(history.select_events(*OUTAGES))
    initial_ranges = history.handshake_ranges.get((connection["id"], "initial"), [])
    senders = {
        each["member"] for each in initial_ranges + history.list_ranges(connection)
    }
    # A node that is drained or starting refuses a handshake that it cannot pass on.
    absences = [
        event
        for event in find_overlapping(
            extend_by_recovery(history.select_events(*DRAINS, "start")),
            connection["opened_us"],
            connection["ended_us"],
        )
        if event["member"] in senders or event["kind"] in ("rollout", "rebalance")
    ]
    if absences or not senders or history.select_events("ecmp-route"):
        return outages
    return [
        outage
        for outage in outages
        if outage["member"].startswith("router") or outage["member"] in senders
    ]


def list_permitted_overflows(history: History) -> list[Record]:
    """A member's full socket buffer permits a loss only if a thread was waiting for a core."""
    overloads = list_permitted_overloads(history)
    return [
        event
        for event in history.select_events("overflow")
        if event["log"] == "clients"
        or find_overlapping(overloads, event["start_us"], event["end_us"])
    ]


def list_path_outages(history: History) -> list[Record]:
    """Behind ECMP, peer links carry most client packets even without a handoff."""
    kinds = FAULTS if history.select_events("ecmp-route") else OUTAGES
    return extend_by_recovery(history.select_events(*kinds))


def extend_by_recovery(faults: list[Record]) -> list[Record]:
    """Exponential backoff can delay a retransmission by as long again as the fault lasted."""
    return [
        fault | {"end_us": 2 * fault["end_us"] - fault["start_us"] + DETECTION_US}
        for fault in faults
    ]


def get_time_slots(start_us: int, end_us: int) -> range:
    """The 10 ms slots that a period touches. A set of them tests millions of periods quickly."""
    return range(start_us // 10_000, end_us // 10_000 + 1)


def list_time_slots(events: list[Record]) -> set[int]:
    return {
        slot
        for event in events
        for slot in get_time_slots(event["start_us"], event["end_us"])
    }
