#!/usr/bin/env python3
"""Rolls out to a site of local processes under load, and verifies every byte."""

import argparse
import re
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

SERVICE_ADDRESS = "127.77.9.1:14433"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument(
        "directory", type=Path, help="a new directory for the site and its logs"
    )
    parser.add_argument("--nodes", type=int, default=400)
    parser.add_argument(
        "--stride", type=int, default=8, help="one in this many starts loaded"
    )
    parser.add_argument(
        "--connections", type=int, default=15_000, help="of each loaded node"
    )
    parser.add_argument("--threads", type=int, default=12, help="of the load generator")
    parser.add_argument("--max-unavailable", default="40")
    parser.add_argument("--drain-duration", default="3s")
    parser.add_argument(
        "--duration", default="80s", help="of the load; longer than the rollout"
    )
    parser.add_argument(
        "--starve-first", action="store_true", help="and skip it, so it is preferred"
    )
    return parser.parse_args()


class Site:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.directory: Path = arguments.directory.resolve()
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        command = [arguments.binary, "init", f"--dir={self.directory}", "--site=fleet"]
        command += [
            "--mode=relay",
            "--workers=1",
            f"--service-address={SERVICE_ADDRESS}",
        ]
        for index in range(arguments.nodes):
            command.append(f"--node=127.77.{index // 200}.{index % 200 + 1}:17000")
        subprocess.run(
            [*command, "--router=127.77.9.1:17000"], check=True, stdout=subprocess.PIPE
        )
        for path in self.directory.glob("node-*/node.toml"):
            text = path.read_text().replace(
                "per_address = 1000", "per_address = 100000"
            )
            path.write_text(
                f'{text}\n[handoff]\ndrain_duration = "{arguments.drain_duration}"\n'
            )
        path = self.directory / "router-1/router.toml"
        workers = f"workers = {max(arguments.threads // 2, 1)}"
        path.write_text(path.read_text().replace("workers = 1", workers))

    def start_process(self, name: str, *words: str) -> subprocess.Popen[bytes]:
        with (self.directory / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(
                [self.arguments.binary, *words], stdout=log, stderr=log
            )
        (self.directory / f"{name}.pid").write_text(str(process.pid))
        self.processes[name] = process
        return process

    def start_member(self, name: str) -> None:
        role = name.split("-")[0]
        self.start_process(name, role, f"--config={self.directory}/{name}/{role}.toml")

    def start_nodes(self, indices: list[int]) -> None:
        for start in range(0, len(indices), 16):
            names = [f"node-{index + 1}" for index in indices[start : start + 16]]
            for name in names:
                self.start_member(name)
            for name in names:
                self.wait_for_log(name, "joined the site")

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    def wait_for_log(self, name: str, text: str) -> None:
        while text not in self.read_log(name):
            if self.processes[name].poll() is not None:
                sys.exit(f"{name} exited before it logged {text!r}")
            time.sleep(0.02)


def starve_process(
    process: subprocess.Popen[bytes], rollout: subprocess.Popen[bytes]
) -> None:
    """Imitates a host that takes three quarters of a machine's CPU time."""
    while rollout.poll() is None:
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.12)
        process.send_signal(signal.SIGCONT)
        time.sleep(0.04)


def run_rollout(site: Site, arguments: argparse.Namespace) -> int:
    loaded = list(range(0, arguments.nodes, arguments.stride))
    site.start_member("router-1")
    site.start_nodes(loaded)
    load = site.start_process(
        "load",
        "load",
        f"--workload={Path(__file__).with_name('workload.toml')}",
        f"--address={SERVICE_ADDRESS}",
        f"--ca-certificate={site.directory}/ca.pem",
        f"--connections={len(loaded) * arguments.connections}",
        f"--threads={arguments.threads}",
        f"--handshake-rate={2000 * arguments.threads}",
        f"--duration={arguments.duration}",
    )
    site.wait_for_log("load", f"\n{len(loaded) * arguments.connections} open")
    site.start_nodes([index for index in range(arguments.nodes) if index not in loaded])
    start_time = time.monotonic()
    rollout = site.start_process(
        "rollout",
        "rollout",
        f"--config={site.directory}/admin.toml",
        f"--state-file={site.directory}/rollout.json",
        f"--max-unavailable={arguments.max_unavailable}",
        f'--exec=sleep 0.3; kill -9 "$(cat "{site.directory}/node-$QUIC_HANDOFF_SERVER_ID.pid")"',
        *["--skip=1"] * arguments.starve_first,
    )
    if arguments.starve_first:
        threading.Thread(
            target=starve_process, args=(site.processes["node-1"], rollout)
        ).start()
    exit_times: dict[str, float] = {}
    while rollout.poll() is None:
        now = time.monotonic()
        for name, process in site.processes.items():
            has_exited = name.startswith("node-") and process.poll() is not None
            if has_exited and now >= exit_times.setdefault(name, now) + 1:
                del exit_times[name]
                site.start_member(name)
        time.sleep(0.05)
    print(f"The rollout took {time.monotonic() - start_time:.1f} s")
    if load.poll() is not None:
        sys.exit("--duration ended before the rollout")
    drains = re.findall(
        r"safe to stop after (\d+) ms: (\d+) moved", site.read_log("rollout")
    )
    full = sorted(
        int(ms) for ms, count in drains if int(count) > 0.9 * arguments.connections
    )
    print(f"{len(drains)} drains; those of loaded nodes took {full} ms")
    status = load.wait() or rollout.returncode
    print(site.read_log("load"))
    return status


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    site = Site(arguments)
    try:
        sys.exit(run_rollout(site, arguments))
    finally:
        for process in site.processes.values():
            process.kill()


if __name__ == "__main__":
    main()
