"""Runs one node or router, and applies its steps of the plan."""

import fcntl
import itertools
import json
import random
import re
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing, contextmanager
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from tempfile import TemporaryDirectory

from events import EventLog, Record, read_clock_us, sleep_until
from plan import LONG_OUTAGE_S, Step
from settings import ROUTER_METRICS_PORT, SERVICE_PORT, load_settings

RESTART_DELAY_S = 0.7
UPGRADE_TIMEOUT_S = 20
LAST_STEP_TIMEOUT_S = 10
INTERRUPTION_DELAY_S = 0.03
EVICTED_EXIT_TIMEOUT_S = 3
LOSS_PERCENT = 10
CANARY_COUNT = 10
# The checker requires that these succeed, which a later drain or link fault could prevent.
EXCLUSIVE_ACTIONS = ("rebalance", "canary", "cordon")
PORTS = "{ 4433, 7000-7799 }"
# Late and duplicate packets are `invalid` or `discarded` all the time.
DROP_COUNTER = re.compile(
    r"dropped(?!_packets\.(invalid|discarded))|forward_timeout|skipped|expired"
)


class Member:
    def __init__(
        self, events: EventLog, binaries: list[str], run_directory: Path, interface: str
    ) -> None:
        self.name = name = events.name
        self.role, self.number = name.split("-")
        # Each restart takes the next binary.
        self.binaries = itertools.cycle(binaries)
        self.restart_delay_s = RESTART_DELAY_S
        self.site_directory = run_directory / "site"
        self.step_lock_path = run_directory / "steps.lock"
        self.directory = self.site_directory / name
        self.config = self.directory / f"{self.role}.toml"
        self.interface = interface
        self.events = events
        self.environment = {"HOME": str(self.directory), "TMPDIR": str(self.directory)}
        # Every second member gets a directory that outlives its process, as under systemd.
        if int(self.number) % 2 == 0:
            self.runtime_directory = TemporaryDirectory(dir="/run")
            self.environment["RUNTIME_DIRECTORY"] = self.runtime_directory.name
        self.table_numbers = itertools.count()
        self.is_finished = threading.Event()
        self.keyring_lock = threading.Lock()
        self.signalled_pids: set[int] = set()
        self.process = self.start_process()

    def start_process(self, *options: str) -> subprocess.Popen[bytes]:
        """Whatever the process writes, including a core dump, goes where the scanner looks."""
        self.binary = Path(next(self.binaries))
        with (
            (self.directory / "process.log").open("a") as log,
            self.events.record_period("start", self.name),
        ):
            return subprocess.Popen(
                [
                    self.binary,
                    self.role,
                    "--config",
                    self.config,
                    "--log",
                    "trace",
                    *options,
                ],
                cwd=self.directory,
                env=self.environment,
                stdout=log,
                stderr=log,
            )

    def supervise_process(self) -> None:
        while True:
            process = self.process
            exit_status = process.wait()
            if process is not self.process:  # It has handed over.
                continue
            if process.pid not in self.signalled_pids:
                self.events.record_problem(
                    self.name, f"exited by itself with {exit_status}"
                )
            if self.is_finished.wait(self.restart_delay_s):
                return
            self.restart_delay_s = RESTART_DELAY_S
            self.process = self.start_process()

    def stop_process(self, kind: str, signal_number: int) -> None:
        process = self.process
        if process.returncode is None:
            with self.events.record_period(kind, self.name) as event:
                self.signalled_pids.add(process.pid)
                process.send_signal(signal_number)
                event["exit_status"] = process.wait()

    def upgrade_process(self) -> None:
        with self.events.record_period("upgrade", self.name) as event:
            previous, self.process = self.process, self.start_process("--take-over")
            try:
                event["exit_status"] = previous.wait(UPGRADE_TIMEOUT_S)
            except subprocess.TimeoutExpired:
                event["exit_status"] = None
                previous.kill()

    def record_metrics(self) -> None:
        """Records a node's load, and each drop counter that has risen, twice a second."""
        previous: dict[str, int] = {}
        start_us = read_clock_us()
        while not self.is_finished.wait(0.5):
            counters = (
                self.sample_node() if self.role == "node" else self.sample_router()
            )
            period = {"start_us": start_us, "end_us": read_clock_us()}
            for name in filter(DROP_COUNTER.search, counters):
                if (increase := counters[name] - previous.get(name, 0)) > 0:
                    fields = {"log": f"{self.name} {name}", "increase": increase}
                    self.events.append_event(
                        {"kind": "member-drop", **fields, **period}
                    )
            previous, start_us = counters, period["end_us"]

    def sample_node(self) -> dict[str, int]:
        """Records the share of its CPU capacity that the node reports as used, and returns its counters."""
        arguments = [str(self.binary), "status", "--json", f"--config={self.config}"]
        output = subprocess.run(arguments, capture_output=True, check=False).stdout
        status = json.loads(output or "{}")
        if load := status.get("load"):
            with self.events.record_period("load", self.name) as event:
                event["connection_count"] = status["connections"]
                event["compaction_count"] = status["counters"].get("compactions", 0)
                standbys = status.get("standbys", [])
                event["standbys"] = [f"node-{number}" for number in standbys]
                event["percent"] = 100 * load["used"]["cpu"] / load["total"]["cpu"]
        return dict(status.get("counters", {}))

    def sample_router(self) -> dict[str, int]:
        port = ROUTER_METRICS_PORT + int(self.number)
        try:
            with closing(HTTPConnection("127.0.0.1", port, timeout=1)) as connection:
                connection.request("GET", "/metrics")
                text = connection.getresponse().read().decode()
        except (OSError, HTTPException):  # The router is paused or restarting.
            return {}
        return {
            name: int(value)
            for name, value in re.findall(r'outcome="(\w+)"} (\d+)', text)
        }

    def run_command(
        self, name: str, *options: str, kind: str = "", **fields: object
    ) -> Record:
        return self.events.record_command(
            self.name, self.binary, name, self.config, *options, kind=kind, **fields
        )

    def wait_and_apply_step(self, step: Step) -> None:
        """Waits for any of `EXCLUSIVE_ACTIONS` that a member with the same run directory is applying."""
        with self.step_lock_path.open("a") as lock:
            # A key rotation overlaps every other action.
            if step.action != "load-keys":
                fcntl.flock(lock, fcntl.LOCK_EX)
            if step.action not in EXCLUSIVE_ACTIONS:
                fcntl.flock(lock, fcntl.LOCK_UN)
            self.apply_step(step)

    def apply_step(self, step: Step) -> None:
        process = self.process
        match step.action:
            case "drain-kill" | "drain-undrain":
                is_safe = self.run_command("drain", "--json")["exit_status"] == 0
                if is_safe and step.action == "drain-kill" and process is self.process:
                    self.stop_process("power-off", signal.SIGKILL)
                else:
                    self.run_command("undrain")
            case "drain-to-peer" | "drain-to-peer-kill":
                target_option = f"--target={step.argument.removeprefix('node-')}"
                drain = self.run_command(
                    "drain", "--json", target_option, targets=[step.argument]
                )
                if drain["exit_status"] == 0 and step.action == "drain-to-peer-kill":
                    self.stop_process("power-off", signal.SIGKILL)
                else:
                    self.run_command("undrain")
            case "upgrade":
                self.upgrade_process()
                if step.argument:  # The interim node now drains to the new one.
                    time.sleep(INTERRUPTION_DELAY_S)
                    self.apply_step(Step(step.time_s, self.name, step.argument))
            case "mute":
                self.drop_traffic(step, ["output"], f"udp sport {SERVICE_PORT}")
            case "drain":
                self.run_command("drain", "--json")
            case "undrain":
                self.run_command("undrain")
            case "sigterm":
                self.stop_process("sigterm", signal.SIGTERM)
            case "crash":
                self.stop_process(
                    "crash", random.choice([signal.SIGKILL, signal.SIGABRT])
                )
            case "power-loss":
                self.cut_power(step.duration_s)
            case "evict":
                self.cause_eviction(step)
            case "report-exit" | "declare-dead":
                self.crash_and_prove_death(step.action)
            case "pause":
                with self.events.record_period("pause", self.name):
                    pause_process(process, step.duration_s)
            case "repeated-pause":
                # Short runs between pauses stop the process at many points of a handoff.
                with self.events.record_period("pause", self.name) as event:
                    event["is_repeated"] = True
                    deadline = time.monotonic() + step.duration_s
                    while time.monotonic() < deadline:
                        pause_process(process, random.uniform(0.02, 0.3))
                        time.sleep(random.uniform(0, 0.01))
            case "isolate" | "cut-link":
                self.drop_traffic(step, ["input", "output"])
            case "one-way-cut":
                self.drop_traffic(step, ["input"])
            case "lossy-link":
                self.drop_traffic(
                    step, ["input"], f"numgen random mod 100 < {LOSS_PERCENT}"
                )
            case "rebalance":
                self.run_command("rebalance")
            case "canary":
                self.run_command(
                    "drain", "--json", f"--limit={CANARY_COUNT}", kind="canary"
                )
            case "cordon":
                self.run_command("cordon")
                time.sleep(step.duration_s)
                self.run_command("undrain")
            case "search":
                self.search_connections()
            case "inspect":
                self.inspect_connection()
            case "load-keys":
                self.load_keys(self.site_directory / step.argument)

    def cut_power(self, duration_s: float) -> None:
        """Unlike after a crash, the kernel tells no peer that the sockets have closed."""
        self.restart_delay_s = duration_s + RESTART_DELAY_S
        with self.block_traffic(Step(0, self.name, "isolate"), ["input", "output"]):
            self.stop_process("crash", signal.SIGKILL)
            if directory := self.environment.get("RUNTIME_DIRECTORY"):
                shutil.rmtree(directory)
                Path(directory).mkdir(mode=0o700)
            time.sleep(duration_s)

    def cause_eviction(self, step: Step) -> None:
        """Applies the fault `step.argument`, and then waits for the process to exit by itself."""
        process = self.process
        self.signalled_pids.add(process.pid)
        with self.events.record_period("eviction", self.name) as event:
            self.apply_step(
                Step(step.time_s, self.name, step.argument, step.duration_s)
            )
            try:
                event["exit_status"] = process.wait(EVICTED_EXIT_TIMEOUT_S)
            except subprocess.TimeoutExpired:
                event["exit_status"] = None
                process.kill()

    def crash_and_prove_death(self, command: str) -> None:
        """The node restarts too late for its new process to be the proof."""
        self.restart_delay_s = LONG_OUTAGE_S
        self.stop_process("crash", signal.SIGKILL)
        config, options = self.config, []
        if command == "declare-dead":
            config = self.site_directory / "admin.toml"
            options = [f"--node={self.number}"]
        # `declare-dead` refuses until the members have missed the node's heartbeats.
        deadline = time.monotonic() + LONG_OUTAGE_S / 2
        while self.events.record_command(
            self.name, self.binary, command, config, *options
        )["exit_status"]:
            if time.monotonic() > deadline:
                self.events.record_problem(self.name, f"{command} failed")
                return
            time.sleep(0.1)

    def search_connections(self) -> None:
        """Records the connections of the clients' address on every node."""
        client_ip = load_settings(self.site_directory.parent).client_ip
        self.events.record_command(
            self.name,
            self.binary,
            "connection find",
            self.site_directory / "admin.toml",
            "--json",
            f"--address={client_ip}",
            "--limit=10000",
            kind="search",
        )

    def inspect_connection(self) -> None:
        """Inspects and traces one connection, and saves the output where the scanner looks."""
        command = [str(self.binary), "connection"]
        config = f"--config={self.config}"
        # Each command fails if the node is restarting, or if the client has closed the connection.
        listing = subprocess.run(
            [*command, "list", "--limit=1", config],
            capture_output=True,
            text=True,
            check=False,
        )
        with (self.directory / "inspection.log").open("a") as log:
            for key, subcommand in itertools.product(
                listing.stdout.split(), (["inspect"], ["qlog", "--duration=2s"])
            ):
                subprocess.run(
                    [*command, *subcommand, key, config],
                    stdout=log,
                    stderr=log,
                    check=False,
                )

    def load_keys(self, keyring_directory: Path) -> None:
        with self.events.record_period("load-keys", self.name):
            # Steps that start late run at once, and would share the temporary file.
            with self.keyring_lock:
                for path in keyring_directory.iterdir():
                    copy = shutil.copy(path, self.directory / "keyring.new")
                    Path(copy).replace(self.directory / path.name)
            if self.role == "router":
                self.process.send_signal(signal.SIGHUP)
                return
            # A node that is restarting may have read the previous files.
            while self.run_command("reload")[
                "exit_status"
            ] and not self.is_finished.wait(0.2):
                pass

    def drop_traffic(self, step: Step, hooks: list[str], condition: str = "") -> None:
        with self.block_traffic(step, hooks, condition):
            time.sleep(step.duration_s)

    @contextmanager
    def block_traffic(
        self, step: Step, hooks: list[str], condition: str = ""
    ) -> Iterator[None]:
        """Drops the traffic of the node `step.argument`, or without one, of every address."""
        addresses = "0.0.0.0/0"
        if step.argument:
            config = tomllib.loads(
                (self.site_directory / step.argument / "node.toml").read_text()
            )
            addresses = config["site"]["address"].split(":")[0]
        selectors = {
            "input": f"iifname {self.interface} ip saddr {addresses}",
            "output": f"oifname {self.interface} ip daddr {addresses}",
        }
        table = f"table ip audit{next(self.table_numbers)}"
        chains = f"chain fault {{ {condition} drop\n}}\n" + "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0\n"
            f"{selectors[hook]} th sport {PORTS} goto fault\n"
            f"{selectors[hook]} th dport {PORTS} goto fault\n}}\n"
            for hook in hooks
        )
        with self.events.record_period(step.action, self.name):
            subprocess.run(["nft", f"{table} {{\n{chains}}}"], check=True)
            yield
            subprocess.run(["nft", f"delete {table}"], check=True)

    def check_files(self) -> None:
        log = (self.directory / "process.log").read_text()
        secrets = [
            key["secret"]
            for path in self.site_directory.glob("*/*keyring.toml")
            for table in tomllib.loads(path.read_text()).values()
            if isinstance(table, dict)
            for key in table["keys"]
        ]
        secrets += [
            path.read_text().splitlines()[2] for path in self.directory.glob("*.key")
        ]
        for description, has_occurred in [
            (
                "logged a key from its configuration",
                any(secret in log for secret in secrets),
            ),
            ("panicked", "panicked" in log),
            ("dumped core", any(self.directory.glob("core*"))),
        ]:
            if has_occurred:
                self.events.record_problem(self.name, description)

    def run_steps(
        self, steps: list[Step], start_time: float, have_clients_ended: threading.Event
    ) -> None:
        self.events.start_overload_monitor(lambda: [self.process.pid])
        with ThreadPoolExecutor(max_workers=len(steps) + 2) as pool:
            monitors = [
                pool.submit(self.supervise_process),
                pool.submit(self.record_metrics),
            ]
            futures = []
            for step in steps:
                sleep_until(start_time + step.time_s)
                futures.append(pool.submit(self.wait_and_apply_step, step))
            have_clients_ended.wait()
            wait(futures, LAST_STEP_TIMEOUT_S)
            self.is_finished.set()
            self.stop_process("end", signal.SIGKILL)
        for future in monitors + futures:
            future.result()
        self.check_files()


def pause_process(process: subprocess.Popen[bytes], duration_s: float) -> None:
    process.send_signal(signal.SIGSTOP)
    time.sleep(duration_s)
    process.send_signal(signal.SIGCONT)
