"""Records the figures of docs/performance.md, and prints those of every run.

Usage: record_figures.py RESULTS_FILE [--binary PATH] [--seed N] [--label TEXT] [NAME...]

Each NAME is a key of COMMANDS or DEMOS, or a part of `bench`. It runs once, and its figures are
appended to RESULTS_FILE. Without a NAME, the file is printed as one line for each measurement.
It needs 32 idle cores, and root for the commands that have --veth.
"""

import argparse
import collections
import json
import os
import shlex
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]

ROOM_WORKLOAD = shlex.quote(str(Path(__file__).with_name("room-2000.toml")))
STEADY = "--parts steady --veth --duration 2s"
SMALL_PEERS = "--background-connections 1000 --duration 1s"
# The options of `bench`. Any other part gets DEFAULT_OPTIONS.
DEFAULT_OPTIONS = "--duration 1s"
COMMANDS = {
    "drain": "--parts drain",
    "no-drain": "--parts no-drain",
    "failover": "--parts failover --duration 2s",
    "kill-standby": "--parts kill-standby --duration 2s",
    "reconnect": "--parts reconnect --duration 3s",
    "crash": "--parts crash,no-crash --duration 4s",
    "open-handshakes": f"--parts open-handshakes,open-handshakes-no-drain {SMALL_PEERS}",
    "downloads": f"--parts downloads,downloads-no-drain --veth {SMALL_PEERS}",
    "distant-peers": f"--parts distant-peers --veth {SMALL_PEERS}",
    "peak": "--parts peak,peak-no-drain --duration 1s",
    "rooms": "--parts drain,no-drain --workload rooms --duration 1s",
    "room-2000": f"--parts drain,no-drain --workload {ROOM_WORKLOAD} --connections 2000"
    " --background-connections 0 --direct --workers 2 --router-workers 2"
    " --generator-threads 8 --duration 2s",
    "steady": f"{STEADY} --generator-threads 14 --servers quinn-ack-frequency:14,"
    "standalone:7,direct:7:3,relay:4:8,fast-standalone:5,fast-direct:6:2",
    "steady-few-threads": f"{STEADY} --generator-threads 14 --servers quinn-ack-frequency:12,"
    "standalone:6,direct:6:2,relay:3:8,fast-standalone:4,fast-direct:4:2",
    "handshakes": "--parts handshakes,bulk --connections 4000 --duration 1s"
    " --servers quinn,standalone,direct,relay",
    "paths": "--parts paths --veth --duration 3s",
}
DEMOS = {"demo": "demo", "demo-crash": "demo --crash"}
TIMEOUT_S = 450


def count_losses(*reports: Json) -> str:
    """Lost connections, connections with a wrong byte, and lost datagrams."""
    counts = [
        (
            report["lost_count"] + report["connect_failure_count"],
            report["violation_count"],
            report["counters"]["datagrams_lost"],
        )
        for report in reports
    ]
    return "/".join(str(sum(column)) for column in zip(*counts))


def list_stall_buckets(report: Json) -> list[list[int]]:
    """Pairs of a stall in microseconds and a count, for the frequent, unimpaired clients."""
    return [*report["stall"]["moved"]["buckets"], *report["stall"]["stayed"]["buckets"]]


def compute_quantile_ms(buckets: list[list[int]], quantile: float) -> float | None:
    remaining_count = quantile * sum(count for _, count in buckets)
    for stall_us, count in sorted(buckets):
        remaining_count -= count
        if remaining_count <= 0:
            return stall_us / 1000
    return None


def summarize_clients(report: Json) -> Json:
    return {
        "stall": compute_quantile_ms(list_stall_buckets(report), 1),
        "lag": report["lag"]["max_ms"],
        "lost": count_losses(report),
    }


def summarize_scenario(run: Json) -> Json:
    source, peers = run["source"], run["peers"]
    drain, failover = run["drain"] or {}, run.get("failover") or {}
    buckets = list_stall_buckets(source) + list_stall_buckets(peers)
    is_failed = drain and drain["safe_to_stop_ms"] is None
    return {
        "failed": f"{drain['phase']} {drain['elapsed_ms']:.0f} ms {drain['moved']} moved"
        if is_failed
        else None,
        "safe_to_stop": drain.get("safe_to_stop_ms"),
        "freeze": drain.get("max_freeze_ms"),
        "protected": failover.get("protected_again_ms"),
        "stall_p50": compute_quantile_ms(buckets, 0.5) if failover else None,
        "stall_p999": compute_quantile_ms(buckets, 0.999),
        "stall": compute_quantile_ms(buckets, 1),
        "stayed": source["stall"]["stayed"]["max_ms"] if failover else None,
        "impaired": source["stall"]["impaired"]["max_ms"],
        "lag": max(report["lag"]["max_ms"] or 0 for report in (source, peers)),
        "steal": run["stolen_cores"],
        "lost": count_losses(source, peers),
        "buckets": buckets,
    }


def summarize_steady_state(run: Json) -> Json:
    clients = run["clients"]
    return {
        "cpu": sum(run[f"{it}_us"] for it in ("user", "system", "router", "receive")),
        "router": run["router_us"] or None,
        "kB": run["bytes_per_connection"] / 1000,
        "p50": clients["delay"]["p50_ms"],
        "p999": clients["delay"]["p999_ms"],
        "lag": clients["lag"]["max_ms"],
        "lost": count_losses(clients),
    }


def summarize_hard_case(run: Json) -> Json:
    figures = run["figures"]
    names = "control_utilization control_stall stall lag safe_to_stop freeze connected"
    targets = [name for name, _ in run["targets"] if name != "added_stall"]
    counts = ("lost_connections", "wrong_connections", "lost_datagrams")
    return {name: figures.get(name) for name in names.split() + targets} | {
        "steal": figures["stolen_cores"],
        "lost": "/".join(f"{figures[name]:.0f}" for name in counts),
        "failed": "; ".join(run["failures"])[:200] or None,
    }


def summarize_part(part: str, run: Any) -> Iterator[tuple[str, Json]]:
    """Yield the name and the figures of each row that one run of `part` has."""
    match part:
        case "hard_cases":
            yield "", summarize_hard_case(run)
        case "handoff_cpu_us":
            yield "", {"cpu": run}
        case "reconnect":
            median_ms = compute_quantile_ms(list_stall_buckets(run), 0.5)
            yield "", {"stall_p50": median_ms} | summarize_clients(run)
        case "crash":
            recovery = run["victims"]["recovery"]
            times = {name: recovery[name]["max_ms"] for name in ("told", "served")}
            name = "" if run["has_crash"] else "no_crash"
            yield name, times | summarize_clients(run["others"])
        case "upgrade":
            for name in ("upgraded", "undisturbed"):
                yield name, summarize_clients(run[name])
        case "gateway":
            for name, loaded in zip(("in_node", "no_drain"), run["loaded"]):
                costs = {"node": loaded["node_us"], "connector": loaded["connector_us"]}
                delay = {"p50": loaded["report"]["source"]["delay"]["p50_ms"]}
                yield name, costs | delay | summarize_scenario(loaded["report"])
            yield "drain", summarize_scenario(run["drain"]["report"])
        case "paths":
            figures = f"{run['goodput_percent']:.0f}/{run['queue_delay_ms']:.0f}"
            yield run["path"], {run["sender"]: figures}
        case _:
            yield part, summarize_scenario(run)


def summarize_results(results: Json) -> Iterator[tuple[str, Json]]:
    for part, runs in results.items():
        if isinstance(runs, list):
            for run in runs:
                yield from summarize_part(part, run)
    for server, [run] in results["steady"]["runs"].items():
        yield server, summarize_steady_state(run)
    for server, [run] in results["handshakes"]["runs"].items():
        yield server, {"rate": run["handshake_rate"]}
    for server, [run] in results["bulk"]["runs"].items():
        yield server, {"mbit_s": run["goodput_mbit_s"], "cores": run["core_count"]}
    if results.get("capacity"):
        yield "capacity", {"connections": results["capacity"]["connection_count"]}


def read_steal_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def read_rows(path: Path) -> dict[str, list[Json]]:
    rows = collections.defaultdict(list)
    for line in path.read_text().splitlines() if path.exists() else []:
        name, figures = json.loads(line)
        rows[name].append(figures)
    return rows


def run_measurement(
    arguments: argparse.Namespace, name: str
) -> Iterator[tuple[str, Json]]:
    options = COMMANDS.get(name, f"--parts {name} {DEFAULT_OPTIONS}")
    # The first run that needs a node's capacity measures it for the later ones.
    for row_name, runs in read_rows(arguments.results_file).items():
        if row_name.endswith(" capacity"):
            options += f" --capacity {runs[0]['connections']}"
            break
    bench = f"bench --repeats 1 --seed {arguments.seed} {options}"
    command = [arguments.binary, *shlex.split(DEMOS.get(name, bench)), "--json"]
    start, initial_steal_s = time.monotonic(), read_steal_seconds()
    process = subprocess.run(
        ["timeout", "-k", "5", str(TIMEOUT_S), *command],
        capture_output=True,
        text=True,
        check=False,
    )
    seconds = time.monotonic() - start
    stolen_cores = (read_steal_seconds() - initial_steal_s) / seconds
    figures: Json = {"seconds": round(seconds), "whole_steal": stolen_cores}
    if process.returncode != 0:
        messages = " ".join(process.stderr[-300:].split())
        figures["failed"] = f"exit {process.returncode}: {messages}"
    yield "", figures
    if process.stdout.strip():
        results = json.loads(process.stdout)
        if name in DEMOS:
            count = {"connections": results["source"]["connection_count"]}
            yield "", count | summarize_scenario(results)
        else:
            yield from summarize_results(results)


def format_value(value: object) -> str:
    if isinstance(value, float):
        return f"{value:.{0 if value >= 100 else 1 if value >= 2 else 2}f}"
    return str(value)


def print_rows(path: Path) -> None:
    for name, runs in read_rows(path).items():
        columns = collections.defaultdict(list)
        for run in runs:
            for key, value in run.items():
                if value is not None:
                    columns[key].append(value)
        if "steal" in columns:
            columns.pop("whole_steal", None)
        buckets = [bucket for run in columns.pop("buckets", []) for bucket in run]
        if len(runs) > 2 and buckets:
            columns["pooled_p999"] = [compute_quantile_ms(buckets, 0.999)]
        cells = (
            f"{key} {' '.join(map(format_value, it))}" for key, it in columns.items()
        )
        print(f"{name}: {'; '.join(cells)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results_file", type=Path)
    parser.add_argument("names", nargs="*")
    parser.add_argument("--binary", default="quic-handoff")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--label", default="", help="the prefix of each row's name")
    arguments = parser.parse_intermixed_args()
    if not arguments.names:
        print_rows(arguments.results_file)
    for name in arguments.names:
        for suffix, figures in run_measurement(arguments, name):
            suffix = suffix.replace("_", "-")
            row_name = f"{arguments.label} {name} {'' if suffix == name else suffix}"
            with arguments.results_file.open("a") as file:
                print(json.dumps([row_name.strip(), figures]), file=file)


if __name__ == "__main__":
    main()
