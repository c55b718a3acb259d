"""Runs one machine's part of a run that `prepare.py` has created, and captures its packets."""

import argparse
import resource
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from balancer import run_balancer
from events import EventLog, sleep_until, wait_until
from member import Member
from plan import NODES, ROUTERS, generate_plan
from settings import (
    BACKEND_PORT,
    CONNECTOR_PORT,
    FILLER_COUNT,
    FILLER_WORKLOAD,
    SERVICE_PORT,
    TOOL,
    load_settings,
)
from site_traffic import count_site_traffic

Process = subprocess.Popen[bytes]

CLIENT_START_S = 1
CLIENT_GRACE_S = 20


@contextmanager
def run_in_background(arguments: list[str | Path], log_path: Path) -> Iterator[None]:
    with log_path.open("w") as log, subprocess.Popen(arguments, stderr=log) as process:
        try:
            yield
        finally:
            process.terminate()


def wait_for_handover(old: Process, new: Process) -> tuple[Process, int]:
    """Returns the process that serves afterwards, and the exit status of the other."""
    wait_until("a handover", lambda: (old.poll(), new.poll()) != (None, None))
    return (old, new.wait()) if old.poll() is None else (new, old.wait())


class Machine:
    def __init__(
        self, directory: Path, interface: str, start_time: float, index: int
    ) -> None:
        self.index = index
        self.directory = directory
        self.interface = interface
        self.start_time = start_time
        self.settings = load_settings(directory)
        self.end_time = start_time + self.settings.duration_s + CLIENT_GRACE_S
        self.is_finished = threading.Event()
        threading.Thread(target=self.wait_for_clients, daemon=True).start()

    def wait_for_clients(self) -> None:
        """Only a machine that shares the clients' directory learns that they have ended early."""
        while (
            time.time() < self.end_time and not (self.directory / "finished").exists()
        ):
            time.sleep(0.2)
        self.is_finished.set()

    @contextmanager
    def capture_packets(
        self, name: str, direction: str, selector: str
    ) -> Iterator[None]:
        path = self.directory / f"{name}.pcap"
        # With `outbound` in the selector instead of -Q, the first second is missing.
        command = f"tcpdump -i {self.interface} -Q {direction}"
        if self.settings.uses_fast_path and name in NODES:
            # A machine's own capture misses AF_XDP, so this one is at its port of the switch.
            host = self.settings.node_ips[list(NODES).index(name)].split(".")[-1]
            command = f"nsenter --target 1 --net tcpdump -i port{host} -Q in"
        command += " -Z root -B 131072 -w"
        log_path = path.with_suffix(".tcpdump")
        with run_in_background([*command.split(), path, selector], log_path):
            wait_until("tcpdump", lambda: "listening on" in log_path.read_text())
            yield

    def run_member(self, name: str) -> None:
        settings = self.settings
        plan = generate_plan(settings.plan, settings.seed, settings.duration_s)
        steps = [
            step
            for step in plan
            if step.member == name and settings.supports_action(step.action)
        ]
        # Each machine's routers apply the steps of the first machine's.
        role, number_text = name.split("-")
        number = int(number_text) + self.index * len(ROUTERS)
        # Neighbouring members start with different binaries, unless the plan upgrades all of them.
        first = (
            0 if settings.plan == "release-change" else number % len(settings.binaries)
        )
        binaries = settings.binaries[first:] + settings.binaries[:first]
        events = EventLog(
            self.directory / f"{role}-{number}-events.jsonl",
            self.index if role == "router" else None,
        )
        member = Member(events, binaries, self.directory, self.interface)
        member.run_steps(steps, self.start_time, self.is_finished)

    def run_node(self, name: str) -> None:
        ports = f"port {SERVICE_PORT} or portrange 7000-7799 or port {CONNECTOR_PORT}"
        with self.capture_packets(name, "out", ports):
            self.run_member(name)

    def run_routers(self) -> None:
        if self.settings.mode != "ecmp":
            with ExitStack() as stack, ThreadPoolExecutor() as pool:
                if self.settings.has_fencing_routers:
                    stack.enter_context(
                        self.capture_packets(
                            f"routers-{self.index}", "out", f"src port {SERVICE_PORT}"
                        )
                    )
                list(pool.map(self.run_member, ROUTERS))

    def run_connector(self, events: EventLog) -> None:
        """Hands the connector over to a new process every 4 s, whatever else is happening."""
        settings = self.settings
        config = self.directory / "site/connector/connector.toml"
        arguments = [settings.binaries[0], "connector", f"--config={config}"]
        times_s = (
            range(8, settings.duration_s, 4)
            if settings.supports_action("upgrade")
            else ()
        )
        with (self.directory / "connector.log").open("w") as log:
            process = subprocess.Popen(arguments, stderr=log)
            events.start_overload_monitor(lambda: [process.pid])
            for time_s in times_s:
                sleep_until(self.start_time + time_s)
                with events.record_period("upgrade", "connector") as event:
                    process, event["exit_status"] = wait_for_handover(
                        process,
                        subprocess.Popen([*arguments, "--take-over"], stderr=log),
                    )
            self.is_finished.wait()
            process.terminate()

    def run_filler(self) -> None:
        """With the load `compact`, keeps `FILLER_COUNT` silent connections open."""
        if self.settings.load != "compact":
            return
        sleep_until(self.start_time + CLIENT_START_S)
        with run_in_background(
            [
                self.settings.binaries[-1],
                "load",
                f"--address={self.settings.service_ips[self.index]}:{SERVICE_PORT}",
                f"--ca-certificate={self.directory}/site/ca.pem",
                f"--workload={FILLER_WORKLOAD}",
                f"--connections={FILLER_COUNT}",
                f"--duration={self.settings.duration_s + CLIENT_GRACE_S}s",
                "--handshake-rate=3000",
                "--threads=2",
            ],
            self.directory / "filler.log",
        ):
            self.is_finished.wait()

    def run_clients(self) -> None:
        settings = self.settings
        arguments = [
            f"--server={settings.service_ips[self.index]}:{SERVICE_PORT}",
            f"--machine-index={self.index}",
            f"--ca-certificate={self.directory}/site/ca.pem",
            f"--output-directory={self.directory}",
            f"--duration-s={settings.duration_s}",
            *settings.list_client_arguments(),
        ]
        events = EventLog(self.directory / "clients-events.jsonl", self.index)
        with ThreadPoolExecutor() as pool, ExitStack() as stack:
            # Full-sized packets would double the size of this capture, which the checker does not read.
            stack.enter_context(
                self.capture_packets(
                    "clients", "inout", f"port {SERVICE_PORT} and len < 1400"
                )
            )
            if settings.has_gateway:
                arguments.append(f"--backend={settings.client_ip}:{BACKEND_PORT}")
                stack.callback(pool.submit(self.run_connector, events).result)
            if settings.mode == "ecmp":
                stack.callback(
                    pool.submit(run_balancer, settings, events, self.is_finished).result
                )
            sleep_until(self.start_time + CLIENT_START_S)
            with subprocess.Popen([TOOL, "client", *arguments]) as process:
                # The backend has too many threads to sample, and the clients record their own lag.
                pids = [] if settings.has_gateway else [process.pid]
                events.start_overload_monitor(lambda: pids)
            (self.directory / "finished").touch()
            if process.returncode:
                events.record_problem("clients", f"exited with {process.returncode}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("role", choices=["clients", "filler", "routers", *NODES])
    parser.add_argument("--interface", required=True)
    parser.add_argument(
        "--start-time",
        type=float,
        required=True,
        help="Unix time, the same on every machine and at least 2 s ahead",
    )
    parser.add_argument(
        "--index",
        type=int,
        default=0,
        help="for clients and routers, an index into --router-ips",
    )
    options = parser.parse_args()
    for limit in (resource.RLIMIT_CORE, resource.RLIMIT_NOFILE):
        _, hard_limit = resource.getrlimit(limit)
        resource.setrlimit(limit, (hard_limit, hard_limit))
    machine = Machine(
        options.directory.resolve(),
        options.interface,
        options.start_time,
        options.index,
    )
    if options.role == "clients":
        return machine.run_clients()
    if options.role == "filler":
        return machine.run_filler()
    with count_site_traffic(
        machine.directory / f"{options.role}-{options.index}-traffic.json",
        options.start_time,
        machine.settings.duration_s,
    ):
        if options.role == "routers":
            machine.run_routers()
        else:
            machine.run_node(options.role)


if __name__ == "__main__":
    main()
