"""The check of evictions, in the form of those in guarantees.py."""

from collections.abc import Iterator

from exemptions import (
    EVICTION_TIMEOUT_US,
    MIN_EVICTION_SILENCE_US,
    list_permitted_overloads,
)
from guarantees import ACTIVE_WORKLOADS, Counts, describe_connection
from history import History, find_overlapping

MAX_RESET_DELAY_US = 2_000_000


def check_evictions(history: History, counts: Counts) -> Iterator[str]:
    """A silent node's active clients are reset at the timeout, and its process exits when it returns."""
    overloads = list_permitted_overloads(history)
    for eviction in history.select_events("eviction"):
        member, start_us = eviction["member"], eviction["start_us"]
        counts["evictions"] += 1
        if eviction["exit_status"] in (None, 0):
            yield f"{member} did not exit with an error after its eviction: {eviction}"
        earliest_us = start_us + MIN_EVICTION_SILENCE_US
        latest_us = start_us + EVICTION_TIMEOUT_US + MAX_RESET_DELAY_US
        process_start_us = max(
            event["start_us"]
            for event in history.select_events("start")
            if event["member"] == member and event["start_us"] < start_us
        )
        is_timed = not find_overlapping(overloads, start_us, latest_us)
        for connection in history.connections:
            ranges, ended_us = (
                history.ranges.get(connection["id"]),
                connection["ended_us"],
            )
            if (
                not ranges
                or not connection["exchanges"]
                or ranges[-1]["member"] != member
                or not ranges[-1]["first_us"] < start_us < ended_us
                or connection["outcome"] == "completed"
            ):
                continue
            description = f"{describe_connection(connection)} ended as {connection['outcome']}, {(ended_us - start_us) // 1000} ms after {member} fell silent"
            is_on_this_process = ranges[-1]["last_us"] > process_start_us
            if is_on_this_process and ended_us < earliest_us:
                yield description
            elif is_on_this_process and connection["workload"] in ACTIVE_WORKLOADS:
                counts["eviction_resets"] += 1
                counts["max_eviction_reset_ms"] = max(
                    counts["max_eviction_reset_ms"], (ended_us - start_us) // 1000
                )
                is_late = is_timed and ended_us > latest_us
                if is_late or connection["outcome"] != "stateless_reset":
                    yield description
    if history.select_events("eviction") and not counts["eviction_resets"]:
        yield "no evicted node had an active client"
