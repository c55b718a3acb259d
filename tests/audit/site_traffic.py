"""Measures what the network loses between members, so that a client's loss can be attributed.

Each machine gives its site datagrams another TTL every second. Its kernel counts their payload bytes
for each peer and TTL, where they leave and where they arrive. The plan's firewall rules come between
those two points and the members, so they do not count as a loss.
"""

import json
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from events import Record, read_clock_us, sleep_until

TABLE = "ip site_traffic"
SITE_DATAGRAMS = "udp dport 7000-7799"
FIRST_TTL = 64
MAX_TTL = 254
# By then, every member has sent every other one a datagram with `FIRST_TTL`.
FIRST_INTERVAL_S = 3
HOOKS = {"sent": "postrouting", "received": "prerouting"}


def run_nft(command: str) -> bytes:
    return subprocess.check_output(["nft", "--json", command])


def set_ttl(ttl: int) -> None:
    run_nft(
        f"flush chain {TABLE} marking; add rule {TABLE} marking {SITE_DATAGRAMS} ip ttl set {ttl}"
    )


def read_payload_bytes(direction: str) -> dict[str, dict[int, int]]:
    """Returns the bytes by link and TTL. Segmentation offload changes only the header bytes."""
    links: dict[str, dict[int, int]] = {}
    listing = json.loads(run_nft(f"list set {TABLE} {direction}"))["nftables"][1]
    for element in listing["set"].get("elem", []):
        source, destination, ttl = element["elem"]["val"]["concat"]
        counter = element["elem"]["counter"]
        link = links.setdefault(f"{source} to {destination}", {})
        link[ttl] = counter["bytes"] - 28 * counter["packets"]
    return links


@contextmanager
def count_site_traffic(
    path: Path, start_time: float, duration_s: int
) -> Iterator[None]:
    """Writes the counts of this network namespace to `path`, after the block."""
    definitions = "".join(
        f"set {direction} {{ typeof ip saddr . ip daddr . ip ttl; flags dynamic; size 65535; }}\n"
        f"chain {hook} {{ type filter hook {hook} priority 0\n"
        f"{SITE_DATAGRAMS} add @{direction} {{ ip saddr . ip daddr . ip ttl counter }}\n}}\n"
        for direction, hook in HOOKS.items()
    )
    run_nft(
        f"table {TABLE} {{\n{definitions}chain marking {{ type filter hook postrouting priority -1; }}\n}}"
    )
    set_ttl(FIRST_TTL)
    start_times_us = {}

    def advance_ttl() -> None:
        times_s = range(FIRST_INTERVAL_S, duration_s + 2)
        for ttl, time_s in zip(range(FIRST_TTL + 1, MAX_TTL + 1), times_s):
            sleep_until(start_time + time_s)
            start_times_us[ttl] = read_clock_us()
            set_ttl(ttl)

    thread = threading.Thread(target=advance_ttl, daemon=True)
    thread.start()
    try:
        yield
        thread.join()
        counts = {direction: read_payload_bytes(direction) for direction in HOOKS}
        path.write_text(json.dumps({"start_times_us": start_times_us, **counts}))
    finally:
        run_nft(f"delete table {TABLE}")


def list_network_losses(machines: list[Record]) -> Iterator[Record]:
    """Yields an event for each link and interval in which fewer bytes arrived than were sent."""
    received = {
        link: counts for each in machines for link, counts in each["received"].items()
    }
    for machine in machines:
        start_times_us = machine["start_times_us"]
        for link in machine["sent"].keys() & received.keys():
            if len(set(link.split(" to "))) == 1:  # Two processes of one machine.
                continue
            hop_count = FIRST_TTL - min(map(int, received[link]))
            for ttl, sent_bytes in machine["sent"][link].items():
                next_ttl, arrival_ttl = str(int(ttl) + 1), str(int(ttl) - hop_count)
                lost_bytes = sent_bytes - received[link].get(arrival_ttl, 0)
                if lost_bytes and {ttl, next_ttl} <= start_times_us.keys():
                    yield {
                        "kind": "network-loss",
                        "log": link,
                        "increase": lost_bytes,
                        "start_us": start_times_us[ttl],
                        "end_us": start_times_us[next_ttl],
                    }
