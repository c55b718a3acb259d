#!/usr/bin/env python3
"""Runs one machine's part of a fleet run. Start it on every machine with the same --start.

A node that logs that it is safe to stop gets SIGKILL, and is started again.
"""

import argparse
import contextlib
import json
import re
import subprocess
import threading
import time
import tomllib
import urllib.request
from collections.abc import Callable
from pathlib import Path

STARTUP_SPREAD_S = 4
KILL_DELAY_S = 0.3
RESTART_DELAY_S = 1
REPORT_TIME_S = 5
MAX_LOG_LINE_COUNT = 150
SERIES_PATTERN = re.compile(r"(?m)^quic_handoff_(\S+) (\S+)$")


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.layout = json.loads((options.site / "layout.json").read_text())
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.metrics_addresses: dict[str, str] = {}
        self.stop_event = threading.Event()

    def get_time(self) -> float:
        return float(round(time.time() - self.options.start, 3))

    def wait_until(self, offset_s: float) -> None:
        time.sleep(max(0.0, offset_s - self.get_time()))

    def run_process(self, name: str, *arguments: str) -> None:
        """Runs the binary until it exits, and prefixes each line of its log with the time."""
        with (
            (self.options.output / f"{name}.out").open("ab") as stdout,
            (self.options.output / f"{name}.log").open("ab", buffering=0) as log,
            subprocess.Popen(
                [self.options.binary, *arguments], stdout=stdout, stderr=subprocess.PIPE
            ) as process,
        ):
            self.processes[name] = process
            log.write(b"%.3f started\n" % self.get_time())
            for line_index, line in enumerate(process.stderr or []):
                if (
                    name not in self.metrics_addresses
                    or line_index < MAX_LOG_LINE_COUNT
                    or b"drain" in line
                ):
                    log.write(b"%.3f %s" % (self.get_time(), line))
                if name.startswith("node-") and b"phase=SafeToStop" in line:
                    threading.Timer(KILL_DELAY_S, process.kill).start()
            exit_code = process.wait()
            log.write(b"%.3f exited with %d\n" % (self.get_time(), exit_code))

    def supervise_member(self, role: str, number: int) -> None:
        name = f"{role}-{number}"
        config_path = self.options.site / name / f"{role}.toml"
        self.metrics_addresses[name] = tomllib.loads(config_path.read_text())[
            "metrics_address"
        ]
        while not self.stop_event.is_set():
            self.run_process(name, role, f"--config={config_path}")
            self.stop_event.wait(RESTART_DELAY_S)

    def run_load(self) -> None:
        options = self.options
        self.run_process(
            "load",
            "load",
            f"--address={self.layout['service_address']}",
            f"--ca-certificate={options.site}/ca.pem",
            f"--workload={options.workload}",
            f"--connections={options.connections // self.layout['router_count']}",
            f"--threads={options.threads}",
            f"--handshake-rate={options.handshake_rate}",
            f"--rate-scale={options.rate_scale}",
            f"--seed={options.start % 100_000 * 1000 + options.index}",
            f"--window-start={options.start + options.window_at}",
            f"--duration={options.duration}s",
            "--sockets=64",
            "--json",
        )

    def read_kernel_counters(self) -> dict[str, object]:
        """Returns the machine's CPU ticks and UDP counters, and each child's user and system ticks."""
        child_ticks = {}
        for name, process in list(self.processes.items()):
            with contextlib.suppress(OSError):
                fields = (
                    Path(f"/proc/{process.pid}/stat")
                    .read_text()
                    .rsplit(")", 1)[1]
                    .split()
                )
                child_ticks[name] = [int(fields[11]), int(fields[12])]
        udp_line = [
            line
            for line in Path("/proc/net/snmp").read_text().splitlines()
            if line.startswith("Udp:")
        ][1]
        cpu_line = Path("/proc/stat").read_text().split("\n", 1)[0]
        return {
            "cpu": [int(field) for field in cpu_line.split()[1:9]],
            "udp": [int(field) for field in udp_line.split()[1:7]],
            "children": child_ticks,
        }

    def read_metrics(self) -> dict[str, object]:
        """Returns the nonzero series of each member that answers, without the histograms' buckets."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        members = {}
        for name, address in list(self.metrics_addresses.items()):
            with (
                contextlib.suppress(OSError),
                opener.open(f"http://{address}/metrics", timeout=2) as response,
            ):
                series = SERIES_PATTERN.findall(response.read().decode())
                members[name] = {
                    key: float(value)
                    for key, value in series
                    if not re.search("_bucket|build_info", key) and float(value)
                }
        return {"members": members}

    def write_samples(
        self,
        file_name: str,
        interval_s: float,
        read_sample: Callable[[], dict[str, object]],
    ) -> None:
        with (self.options.output / file_name).open("w", buffering=1) as file:
            while not self.stop_event.wait(interval_s - self.get_time() % interval_s):
                print(
                    json.dumps(
                        {"time": self.get_time(), **read_sample()},
                        separators=(",", ":"),
                    ),
                    file=file,
                )

    def run_part(self) -> None:
        options, node_machine_count = self.options, self.layout["node_machine_count"]
        self.wait_until(
            options.index
            * STARTUP_SPREAD_S
            / (node_machine_count + self.layout["router_count"])
        )
        threads = [
            start_thread(
                self.write_samples, "kernel.jsonl", 1, self.read_kernel_counters
            ),
            start_thread(self.write_samples, "metrics.jsonl", 5, self.read_metrics),
        ]
        load_thread = None
        if options.index < node_machine_count:
            for server_id in range(
                options.index + 1, self.layout["node_count"] + 1, node_machine_count
            ):
                threads.append(start_thread(self.supervise_member, "node", server_id))
        else:
            threads.append(
                start_thread(
                    self.supervise_member,
                    "router",
                    options.index - node_machine_count + 1,
                )
            )
            self.wait_until(options.connect_at)
            load_thread = start_thread(self.run_load)
        if options.index == node_machine_count and options.action:
            self.wait_until(options.action_at)
            config_option = f"--config={options.site}/admin.toml"
            threads.append(
                start_thread(self.run_process, "action", *options.action, config_option)
            )
        end_time = options.window_at + options.duration + options.grace
        if load_thread:
            # A generator reports what it has on SIGTERM.
            load_thread.join(end_time - REPORT_TIME_S - self.get_time())
            self.processes["load"].terminate()
            threads.append(load_thread)
        self.wait_until(end_time)
        self.stop_event.set()
        for process in self.processes.values():
            process.kill()
        for thread in threads:
            thread.join(3)
        subprocess.run(["gzip", "-r", options.output], check=True)


def start_thread(function: Callable[..., None], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--binary", required=True, help="the quic-handoff executable")
    parser.add_argument(
        "--site",
        type=Path,
        required=True,
        help="a copy of the directory of create_site.py",
    )
    parser.add_argument(
        "--output", type=Path, required=True, help="the directory for logs and samples"
    )
    parser.add_argument(
        "--index",
        type=int,
        required=True,
        help="this machine's line in the address file, from 0",
    )
    parser.add_argument(
        "--start", type=int, required=True, help="the run's start in Unix seconds"
    )
    parser.add_argument("--workload", required=True, help="as for `quic-handoff load`")
    parser.add_argument(
        "--connections", type=int, default=6_000_000, help="of all generators"
    )
    parser.add_argument("--threads", type=int, default=2, help="of each generator")
    parser.add_argument(
        "--handshake-rate", type=int, default=1700, help="of each generator"
    )
    parser.add_argument(
        "--rate-scale", type=float, default=1, help="as for `quic-handoff load`"
    )
    parser.add_argument(
        "--connect-at",
        type=int,
        default=12,
        help="seconds from the start to the first handshake",
    )
    parser.add_argument(
        "--window-at",
        type=int,
        default=95,
        help="seconds from the start to the measurement",
    )
    parser.add_argument(
        "--action-at", type=int, default=115, help="seconds from the start to ACTION"
    )
    parser.add_argument(
        "--duration", type=int, default=120, help="of the measurement, in seconds"
    )
    parser.add_argument(
        "--grace",
        type=int,
        default=25,
        help="seconds for the last replies and the reports",
    )
    parser.add_argument(
        "action",
        nargs="*",
        metavar="ACTION",
        help="the quic-handoff command that the first router's machine runs",
    )
    options = parser.parse_args()
    options.output.mkdir(parents=True)
    Machine(options).run_part()


if __name__ == "__main__":
    main()
