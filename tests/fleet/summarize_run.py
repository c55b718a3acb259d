#!/usr/bin/env python3
"""Prints the results of a fleet run, and where its time went."""

import argparse
import collections
import gzip
import itertools
import json
import re
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

SHARES = (0.5, 0.9, 0.99, 0.999, 1)
# For each row's name and each time interval's index, the sum of a value and the sum of its weights.
Table = dict[str, dict[int, list[float]]]


def read_files(directories: list[Path], pattern: str) -> Iterator[tuple[Path, str]]:
    """A machine that lost power has not compressed its files."""
    for directory in directories:
        for path in directory.glob(pattern):
            yield path, path.read_text(errors="replace")
        for path in directory.glob(f"{pattern}.gz"):
            yield (
                path.with_suffix(""),
                gzip.decompress(path.read_bytes()).decode(errors="replace"),
            )


def format_percentiles(buckets: Iterable[tuple[float, int]]) -> str:
    """Formats the values at `SHARES`, from pairs of a value and its count."""
    ordered = sorted(buckets)
    ranks = list(itertools.accumulate(count for _, count in ordered))
    if not ranks:
        return "none"
    values = (
        next(
            value
            for (value, _), rank in zip(ordered, ranks)
            if rank >= share * ranks[-1]
        )
        for share in SHARES
    )
    return " / ".join(f"{value:.1f}" for value in values) + f" of {ranks[-1]}"


def print_drains(directories: list[Path]) -> None:
    drains = [
        {
            "node": path.stem,
            "end": line.split()[0],
            **dict(re.findall(r"(\w+)=(\[[^\]]*\]|\S+)", line)),
        }
        for path, text in read_files(directories, "node-*.log")
        for line in text.splitlines()
        if "drain has ended" in line
    ]
    print("drains:", dict(collections.Counter(drain["phase"] for drain in drains)))
    if not drains:
        return
    first_start = min(
        float(drain["end"]) - float(drain["elapsed_ms"]) / 1000 for drain in drains
    )
    end_times = [(float(drain["end"]) - first_start, 1) for drain in drains]
    print(
        f"  end, s after the first start at {first_start:.1f} s: {format_percentiles(end_times)}"
    )
    for key in ("elapsed_ms", "max_freeze_ms", "moved"):
        print(
            f"  {key}: {format_percentiles((float(drain[key]), 1) for drain in drains)}"
        )
    keys = ("moved", "confirmed", "unrecovered", "remaining", "lost", "closed")
    print("  totals:", {key: sum(int(drain[key]) for drain in drains) for key in keys})
    print(
        "  with failed targets:",
        sum(drain["failed_targets"] != "[]" for drain in drains),
    )
    for drain in sorted(drains, key=lambda drain: -float(drain["elapsed_ms"]))[:3]:
        print("  slowest:", " ".join(f"{key}={value}" for key, value in drain.items()))


def print_action(directories: list[Path]) -> None:
    for _, text in read_files(directories, "action.out"):
        report = json.loads(text or "{}")
        print(
            "action:",
            {
                key: len(value) if isinstance(value, list) else value
                for key, value in report.items()
            },
        )


def print_load(directories: list[Path], interval_s: int) -> None:
    outputs = [text for _, text in read_files(directories, "load.out")]
    reports = [json.loads(text) for text in outputs if text]
    keys = (
        "connection_count",
        "connect_failure_count",
        "lost_count",
        "unfinished_count",
        "reset_count",
        "violation_count",
    )
    print(
        f"{len(reports)} of {len(outputs)} load reports:",
        {key: sum(it[key] for it in reports) for key in keys},
    )
    print(
        "  failures:",
        dict(
            sum(
                (collections.Counter(it["failures"]) for it in reports),
                collections.Counter(),
            )
        ),
    )
    distributions = {
        "message delay": [it["delay"] for it in reports],
        "generator lag": [it["lag"] for it in reports],
        "stall of moved connections": [it["stall"]["moved"] for it in reports],
        "stall of the others": [it["stall"]["stayed"] for it in reports],
    }
    for name, parts in distributions.items():
        buckets = (
            (microseconds / 1000, count)
            for part in parts
            for microseconds, count in part["buckets"]
        )
        print(f"  {name}, ms: {format_percentiles(buckets)}")
    origin_ms = min(
        (int(key) for report in reports for key in report["timeline"]), default=0
    )
    for key in ("max_delay_us", "max_lag_us"):
        maxima: dict[int, dict[int, int]] = collections.defaultdict(
            lambda: collections.defaultdict(int)
        )
        for report_index, report in enumerate(reports):
            for time_ms, slot in report["timeline"].items():
                interval = maxima[(int(time_ms) - origin_ms) // (1000 * interval_s)]
                interval[report_index] = max(interval[report_index], slot[key] // 1000)
        rows = (sorted(interval.values()) for _, interval in sorted(maxima.items()))
        figures = " ".join(f"{row[len(row) // 2]}({row[-1]})" for row in rows)
        print(
            f"  {key[:-3]} in each {interval_s} s, ms, of the median (worst) generator: {figures}"
        )


def iter_sample_pairs(text: str) -> Iterator[tuple[Any, Any]]:
    return itertools.pairwise(
        json.loads(line) for line in text.splitlines() if line.endswith("}")
    )


def add_value(
    table: Table, name: str, interval_index: int, value: float, weight: float
) -> None:
    cell = table.setdefault(name, {}).setdefault(interval_index, [0, 0])
    cell[0] += value
    cell[1] += weight


def collect_kernel_rates(directories: list[Path], interval_s: int) -> Table:
    table: Table = {}
    for _, text in read_files(directories, "kernel.jsonl"):
        role = "router machine" if "router-" in text else "node machine"
        for earlier, later in iter_sample_pairs(text):
            index, seconds = (
                int(earlier["time"] // interval_s),
                later["time"] - earlier["time"],
            )
            ticks = [
                after - before for before, after in zip(earlier["cpu"], later["cpu"])
            ]
            shares = collections.Counter(
                {"idle": ticks[3] + ticks[4], "stolen": ticks[7]}
            )
            for name, child_ticks in later["children"].items():
                for mode, before, after in zip(
                    ("user", "system"),
                    earlier["children"].get(name, (0, 0)),
                    child_ticks,
                ):
                    shares[f"{name.split('-')[0]} {mode}"] += (
                        after - before if after >= before else after
                    )
            shares["other"] = sum(ticks) - shares.total()
            for name, tick_count in shares.items():
                add_value(
                    table, f"{role}: {name}, %", index, 100 * tick_count, sum(ticks)
                )
            udp = [
                after - before for before, after in zip(earlier["udp"], later["udp"])
            ]
            add_value(table, f"{role}: UDP datagrams sent", index, udp[3], seconds)
            add_value(
                table, f"{role}: UDP datagrams dropped", index, udp[4] + udp[5], seconds
            )
    return table


def collect_metric_rates(directories: list[Path], interval_s: int) -> Table:
    """Returns each counter's rate and each gauge's value, as the mean of a role's members."""
    table: Table = {}
    weights: dict[tuple[str, int], float] = collections.defaultdict(float)
    for _, text in read_files(directories, "metrics.jsonl"):
        for earlier, later in iter_sample_pairs(text):
            index, seconds = (
                int(earlier["time"] // interval_s),
                later["time"] - earlier["time"],
            )
            for member in earlier["members"].keys() & later["members"].keys():
                role = member.split("-")[0]
                weights[role, index] += seconds
                for name, after in later["members"][member].items():
                    before = earlier["members"][member].get(name, 0)
                    increase = after - before if after >= before else after
                    is_counter = re.search(r"_(total|sum|count)\b", name)
                    add_value(
                        table,
                        f"{role}: {name}",
                        index,
                        increase if is_counter else after * seconds,
                        0,
                    )
    for name, row in table.items():
        for index, cell in row.items():
            cell[1] = weights[name.split(":")[0], index]
    return table


def print_table(table: Table, interval_s: int, pattern: str) -> None:
    indexes = sorted({index for row in table.values() for index in row})
    print("".join(f"{index * interval_s:>7}" for index in indexes), " s")
    for name, row in sorted(table.items()):
        if re.search(pattern, name):
            means = [
                row[index][0] / row[index][1] if row.get(index, (0, 0))[1] else 0
                for index in indexes
            ]
            print("".join(map(format_cell, means)), "", name)


def format_cell(value: float) -> str:
    if abs(value) >= 1e5:
        return f"{value / 1e3:>6.0f}k"
    return f"{value:>7.0f}" if abs(value) >= 10 or not value else f"{value:>7.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "directories", nargs="+", type=Path, help="each machine's --output"
    )
    parser.add_argument(
        "--interval",
        type=int,
        default=20,
        help="seconds for each column, a multiple of 5",
    )
    parser.add_argument(
        "--metrics",
        default="egress_messages|dropped",
        help="a regular expression for the rows",
    )
    options = parser.parse_args()
    print("Percentiles are", " / ".join(f"{100 * share:g}" for share in SHARES))
    print_action(options.directories)
    print_drains(options.directories)
    print_load(options.directories, options.interval)
    print_table(
        collect_kernel_rates(options.directories, options.interval),
        options.interval,
        "",
    )
    print_table(
        collect_metric_rates(options.directories, options.interval),
        options.interval,
        options.metrics,
    )


if __name__ == "__main__":
    main()
