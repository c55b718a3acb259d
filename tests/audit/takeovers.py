"""The check that standbys take over, in the form of those in guarantees.py."""

from collections.abc import Iterator

from exemptions import (
    explain_missing_standby,
    list_permitted_overloads,
    list_takeover_times,
)
from guarantees import ACTIVE_WORKLOADS, Counts, describe_connection
from history import History, find_overlapping
from plan import NODES

# Less than every outage of the plan `takeovers`, so a client that waits for its end exceeds this.
MAX_TAKEOVER_STALL_US = 1_000_000


def check_takeovers(history: History, counts: Counts) -> Iterator[str]:
    """Where routers fence, a node's outage stalls no active client until it ends."""
    if not history.has_replication:
        return
    counts["takeovers_on_wire"] = sum(
        len(list_takeover_times(history, each)) for each in history.connections
    )
    counts["handshakes_open_in_crashes"] = sum(
        ranges[0]["member"] == crash["member"]
        and ranges[0]["first_us"]
        < crash["start_us"]
        < (connection["connected_us"] or 0)
        for crash in history.select_events("crash")
        for connection in history.connections
        if (ranges := history.list_ranges(connection))
    )
    outages = [
        each
        for each in history.select_events("crash", "pause", "isolate")
        if each["member"] in NODES
    ]
    if outages and not counts["takeovers_on_wire"]:
        yield "no connection was taken over"
    if history.relayed_ranges is None:
        return
    overloads = list_permitted_overloads(history)
    for outage in outages:
        # A pause that is repeated ends before the standby has a vote.
        if outage.get("is_repeated"):
            continue
        start_us = outage["start_us"]
        end_us = start_us + MAX_TAKEOVER_STALL_US
        is_overloaded = find_overlapping(overloads, start_us, end_us)
        for connection in history.connections:
            if connection["workload"] not in ACTIVE_WORKLOADS:
                continue
            delay_us = max(
                (
                    received_us - sent_us
                    for sent_us, received_us, *_ in connection["exchanges"]
                    if sent_us <= end_us and start_us <= received_us
                ),
                default=0,
            )
            if delay_us <= MAX_TAKEOVER_STALL_US:
                counts["timed_in_node_outages"] += delay_us > 0
                counts["max_takeover_stall_ms"] = max(
                    counts["max_takeover_stall_ms"], delay_us // 1000
                )
            elif limit := explain_missing_standby(history, connection, outage):
                counts[f"stalled_with_{limit}"] += 1
            elif is_overloaded:
                counts["stalled_in_overload"] += 1
            else:
                yield f"{describe_connection(connection)}: an echo took {delay_us} us in {outage}"
