"""Patches a local site of 40 nodes under load, 30 at a time, while its router pauses once."""

import os
import signal
import sys
import threading
import time
from pathlib import Path

from contract import Site
from events import wait_until

SITE_SIZE = 40
MAX_UNAVAILABLE = 30
# The larger of this and a tenth of the site.
INITIAL_CONCURRENCY = 16
DURATION_S = 35
ROUTER_PAUSE_S = 1.5


def pause_router(site: Site) -> None:
    pid = site.manifest["routers"][0]["pid"]
    with site.events.record_period("pause", "router-1"):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(ROUTER_PAUSE_S)
        os.kill(pid, signal.SIGCONT)


def check_concurrency(site: Site, lines: list[str]) -> None:
    """Each line is the start or the end of one `--exec` command, in the order of time."""
    running_count, has_ended = 0, False
    for line in lines:
        is_start = line.startswith("start")
        running_count += 1 if is_start else -1
        has_ended |= not is_start
        limit = MAX_UNAVAILABLE if has_ended else INITIAL_CONCURRENCY
        if running_count > limit:
            description = f"{running_count} commands ran at once, expected {limit}"
            site.events.record_problem("site", description)
    site.expect_value(
        "the list of patched nodes",
        sorted(int(line.split()[1]) for line in lines if line.startswith("start")),
        sorted(site.configs),
    )


def run_wide_rollout(binary: Path, connection_count: int) -> None:
    site = Site(binary, f"--nodes {SITE_SIZE} --workers 1 --router-workers 2")
    clients = site.start_clients(connection_count, DURATION_S)
    wait_until("every connection", lambda: site.count_connections() == connection_count)
    pause = threading.Timer(3, pause_router, [site])
    pause.start()
    site.run_rollout(f"--max-unavailable={MAX_UNAVAILABLE}")
    pause.join()
    check_concurrency(site, Path("patches.log").read_text().splitlines())
    site.expect_value(
        "the connection count after rollout", site.count_connections(), connection_count
    )
    site.expect_value("the exit status of the clients", clients.wait(), 0)


if __name__ == "__main__":
    run_wide_rollout(Path(sys.argv[1]).resolve(), int(sys.argv[2]))
