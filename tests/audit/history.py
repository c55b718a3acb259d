"""Loads the records of one run."""

import json
import re
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from events import Record
from site_traffic import list_network_losses


@dataclass
class History:
    connections: list[Record]
    events: list[Record]
    backend: list[Record]
    ports: dict[int, list[int]]
    # For each connection `id`, the 1-RTT packet number ranges of all nodes, ordered by number.
    ranges: dict[int, list[Record]]
    # The same for Initial and Handshake packets, for each `id` and packet number space.
    handshake_ranges: dict[tuple[int, str], list[Record]]
    # For each capture, the output of `decrypt` and the capture's `drop_count`.
    captures: dict[str, Record]
    # If routers fence replaced owners: for each connection `id`, the ranges of every space that have left them.
    relayed_ranges: dict[int, list[Record]] | None
    clock_uncertainty_us: int
    has_replication: bool
    has_mixed_releases: bool
    is_peak: bool
    # Whether enough connections without a record make a drain move idle ones silently.
    has_filler: bool

    def select_events(self, *kinds: str) -> list[Record]:
        return [event for event in self.events if event["kind"] in kinds]

    def list_ranges(self, connection: Record) -> list[Record]:
        """The ranges of Handshake and 1-RTT packets, which only owners send, in order of time."""
        return sorted(
            self.handshake_ranges.get((connection["id"], "handshake"), [])
            + self.ranges.get(connection["id"], []),
            key=lambda each: each["first_us"],
        )


def load_history(directory: Path, clock_uncertainty_us: int) -> History:
    ranges = defaultdict(list)
    handshake_ranges = defaultdict(list)
    relayed_ranges = defaultdict(list)
    captures = {}
    for path in list_captures(directory, "tcpdump"):
        capture = json.loads((directory / f"{path.stem}-wire.json").read_text())
        (drop_count,) = re.findall(
            r"(\d+) packets? dropped by kernel", path.read_text()
        )
        for packet_range in capture.pop("ranges"):
            packet_range["member"] = path.stem
            if path.stem.startswith("routers"):
                relayed_ranges[packet_range["id"]].append(packet_range)
            elif packet_range["space"] == "application":
                ranges[packet_range["id"]].append(packet_range)
            else:
                handshake_ranges[packet_range["id"], packet_range["space"]].append(
                    packet_range
                )
        captures[path.stem] = capture | {"drop_count": int(drop_count)}
    for connection_ranges in (*ranges.values(), *handshake_ranges.values()):
        connection_ranges.sort(key=lambda packet_range: packet_range["first_number"])
    settings = read_records(directory, "settings.json")
    return History(
        connections=read_records(directory, "connections.jsonl"),
        events=sorted(
            [
                *read_records(directory, "*-events.jsonl"),
                *list_network_losses(read_records(directory, "*-traffic.json")),
            ],
            key=lambda event: event["start_us"],
        ),
        backend=read_records(directory, "backend.jsonl"),
        ports={
            keys["id"]: keys["ports"] for keys in read_records(directory, "keys.jsonl")
        },
        ranges=ranges,
        handshake_ranges=handshake_ranges,
        captures=captures,
        relayed_ranges=relayed_ranges if "routers-0" in captures else None,
        clock_uncertainty_us=clock_uncertainty_us,
        has_replication=any(each["has_replication"] for each in settings),
        has_mixed_releases=any(len(each["binaries"]) > 1 for each in settings),
        has_filler=any(each["load"] == "compact" for each in settings),
        is_peak=any(each["load"].startswith("peak") for each in settings),
    )


def list_captures(directory: Path, extension: str) -> list[Path]:
    return [
        path
        for role in ("node", "routers")
        for path in directory.glob(f"{role}-*.{extension}")
    ]


def read_records(directory: Path, pattern: str) -> list[Record]:
    return [
        json.loads(line)
        for path in directory.glob(pattern)
        for line in path.read_text().splitlines()
    ]


def find_overlapping(events: list[Record], start_us: int, end_us: int) -> list[Record]:
    return [
        event
        for event in events
        if event["start_us"] <= end_us and start_us <= event["end_us"]
    ]
