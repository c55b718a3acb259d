"""The owners of idle connections, which a very large drain moves without a packet to their clients."""

from events import Record
from exemptions import can_be_target
from history import History
from plan import NODES


def list_possible_owners(
    history: History, last_range: Record, time_us: int
) -> set[str]:
    """Follows a connection from its last packet through each drain that began before `time_us`."""
    owners = {last_range["member"]}
    for event in history.select_events("drain", "crash"):
        source = event["member"]
        if (
            source not in owners
            or event["end_us"] < last_range["last_us"]
            or event["start_us"] >= time_us
        ):
            continue
        if event["kind"] == "drain":
            owners.update(node for node in NODES if can_be_target(node, event))
        is_complete = event["exit_status"] == 0 and event["end_us"] < time_us
        if event["kind"] == "crash" or is_complete:
            owners.remove(source)
    return owners


def list_owner_crashes(history: History, connection: Record) -> list[Record]:
    """The crashes of nodes that can have held the connection after its last packet."""
    last_range = history.ranges[connection["id"]][-1]
    return [
        crash
        for crash in history.select_events("crash")
        if last_range["last_us"] - history.clock_uncertainty_us <= crash["end_us"]
        and crash["start_us"] <= connection["ended_us"]
        and crash["member"]
        in list_possible_owners(history, last_range, crash["start_us"])
    ]


def may_move_silently(history: History, connection: Record) -> bool:
    return history.has_filler and connection["workload"] == "dormant"
