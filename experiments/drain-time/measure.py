#!/usr/bin/env python3
"""Runs one reference drain under `perf`, and prints where its time went. Needs root."""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path
from typing import Any

SAMPLE_RATE_HZ = 499
LOG_FILTER = "info,quic_handoff_worker::transfer=debug"
# The first pattern that matches a sample's call stack decides. All others are computing.
ACTIVITIES = {
    "sending": re.compile(r"sys_sendm?m(sg)?|sys_sendto"),
    "receiving": re.compile(r"sys_recvm?m(sg)?|sys_recvfrom"),
    "file": re.compile(r"ext4|vfs_fsync"),
}


def run_benchmark(
    binary: str, options: list[str], directory: Path
) -> tuple[dict[str, Any], dict[str, str], dict[int, str]]:
    """Returns the report, each node's log, and the role of each node's process."""
    command = ["perf", "record", "-q", "-g", "-e", "cpu-clock", f"-F{SAMPLE_RATE_HZ}"]
    command += ["-k", "CLOCK_REALTIME", "-o", f"{directory}/perf.data", "--", binary]
    command += ["bench", "--parts=drain", "--repeats=1", "--duration=1s", "--json"]
    variables = {**os.environ, "TMPDIR": str(directory), "QUIC_HANDOFF_LOG": LOG_FILTER}
    roles: dict[int, str] = {}
    with (directory / "report.json").open("w") as output:
        bench = subprocess.Popen(command + options, env=variables, stdout=output)
    while len(roles) < 4 and bench.poll() is None:
        time.sleep(0.2)
        search = ["pgrep", "-af", f"node --config {directory}"]
        listing = subprocess.run(search, capture_output=True, text=True, check=False)
        for pid, server_id in re.findall(r"(\d+) .*node-(\d+)\.toml", listing.stdout):
            roles[int(pid)] = "source" if server_id == "1" else "peer"
    # The benchmark deletes its directory.
    for path in list(directory.glob("*/node-*.log")):
        (directory / path.name).hardlink_to(path)
    if bench.wait() != 0:
        raise SystemExit("the benchmark has failed")
    report = json.loads((directory / "report.json").read_text())["drain"][0]
    return report, {it.stem: it.read_text() for it in directory.glob("*.log")}, roles


def find_times(log: str, pattern: str) -> list[float]:
    lines = [line for line in log.splitlines() if re.search(pattern, line)]
    return [datetime.fromisoformat(line.split()[0]).timestamp() for line in lines]


def get_quantile(values: list[float], share: float) -> float:
    return sorted(values)[max(round(share * len(values)), 1) - 1]


def print_phases(logs: dict[str, str]) -> tuple[float, float]:
    """Returns when the drain started, and when 90% of the connections ran on their targets."""
    source_log = logs["node-1"]
    start_time = find_times(source_log, "starting a drain")[0]
    worker_indices = set(re.findall(r"worker=(\d+).*handoff committed", source_log))
    commits = [
        find_times(source_log, rf"worker={index}\b.*handoff committed")
        for index in worker_indices
    ]
    activations = [
        find_times(log, "connection activated")
        for name, log in logs.items()
        if name != "node-1"
    ]
    all_activations = [it for times in activations for it in times]
    for name, times in {
        "first connection of each target": [min(it) for it in activations],
        "each connection runs on its target": all_activations,
        "last commit of each source worker": [max(it) for it in commits],
        "last connection of each target": [max(it) for it in activations],
        "the source is empty": find_times(source_log, "state=drained")[-1:],
        "safe to stop": find_times(source_log, "the drain has ended"),
    }.items():
        milliseconds = [
            f"{1e3 * (get_quantile(times, share) - start_time):5.0f}"
            for share in (0.5, 0.9, 1)
        ]
        print(f"{name:36} n={len(times):<6} 50%, 90%, last:", *milliseconds)
    print("connections of the source's workers:", sorted(map(len, commits)))
    print("connections of the targets:", sorted(map(len, activations)))
    return start_time, get_quantile(all_activations, 0.9)


def print_activities(
    directory: Path, roles: dict[int, str], start_time: float, end_time: float
) -> None:
    """Prints the cores that each role's packet threads used for each activity."""
    command = ["perf", "script", "-i", f"{directory}/perf.data"]
    command += [f"--time={start_time:.6f},{end_time:.6f}", "-F", "comm,pid,ip,sym"]
    samples = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    counts: dict[str, Counter[str]] = defaultdict(Counter)
    for sample in samples.strip().split("\n\n"):
        *thread_name, pid = sample.splitlines()[0].split()
        kind = thread_name[0].split("-")[0]
        role = {"load": "generator", "router": "router", "worker": roles.get(int(pid))}
        matches = (name for name, it in ACTIVITIES.items() if it.search(sample))
        counts[role.get(kind) or "other threads"][next(matches, "computing")] += 1
    samples_per_core = SAMPLE_RATE_HZ * (end_time - start_time)
    for name, counter in sorted(counts.items()):
        cores = [
            f"{activity} {counter[activity] / samples_per_core:5.2f}"
            for activity in ("computing", *ACTIVITIES)
        ]
        print(f"  {name:14}", *cores)


def print_scheduling(utilization: dict[str, Any], duration_s: float) -> None:
    """Prints the benchmark's own samples of the first `duration_s`, in whole intervals."""
    interval_count = max(round(duration_s * 10), 1)
    for role in sorted({it["role"] for it in utilization["threads"]}):
        threads = [it for it in utilization["threads"] if it["role"] == role]
        running, waiting = (
            sum(sum(it[key][:interval_count]) for it in threads) / interval_count / 100
            for key in ("running_percent", "waiting_percent")
        )
        print(
            f"  {role:14} {len(threads)} threads: running {running:.2f},",
            f"waiting for a core {waiting:.2f}",
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("options", nargs=argparse.REMAINDER, help="of `bench`")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        report, logs, roles = run_benchmark(
            arguments.binary, arguments.options, directory
        )
        start_time, end_time = print_phases(logs)
        print("cores in the second before the drain:")
        print_activities(directory, roles, start_time - 1, start_time)
        print("cores until 90% had moved:")
        print_activities(directory, roles, start_time, end_time)
        print_scheduling(report["utilization"], end_time - start_time)
    delay = report["source"]["delay"]
    print(f"request delay: p50 {delay['p50_ms']} ms, p99 {delay['p99_ms']} ms")


if __name__ == "__main__":
    main()
