"""The driver's record: what it did to which member, and when the machine was overloaded."""

import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

Record = dict[str, Any]

SAMPLE_INTERVAL_US = 200_000
MAX_CPU_WAIT_US = 80_000
# An owner continues without a standby that has been silent for 25 ms.
MAX_STANDBY_WAIT_US = 20_000


def read_clock_us() -> int:
    return time.time_ns() // 1000


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 30
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"timed out after 30 s, waiting for {description}")
        time.sleep(0.1)


class EventLog:
    def __init__(self, path: Path, machine_index: int | None = None) -> None:
        """With `machine_index`, an overload concerns only the clients of that machine."""
        self.machine_index = machine_index
        self.file = path.open("w", buffering=1)
        self.name = path.name.removesuffix("-events.jsonl")
        self.lock = threading.Lock()

    def append_event(self, event: Record) -> None:
        with self.lock:
            self.file.write(json.dumps(event) + "\n")

    @contextmanager
    def record_period(self, kind: str, member: str) -> Iterator[Record]:
        """Records the duration of the block, and the fields that the block adds."""
        event: Record = {"kind": kind, "member": member, "start_us": read_clock_us()}
        yield event
        self.append_event(event | {"end_us": read_clock_us()})

    def record_problem(self, member: str, description: str) -> None:
        with self.record_period("problem", member) as event:
            event["description"] = description

    def record_command(
        self,
        member: str,
        binary: Path,
        name: str,
        config: Path,
        *options: str,
        kind: str = "",
        **fields: object,
    ) -> Record:
        """Runs `binary name --config config`, and records its exit status and JSON output."""
        with self.record_period(kind or name, member) as event:
            arguments = [str(binary), *name.split(), "--config", str(config), *options]
            result = subprocess.run(
                arguments, capture_output=True, text=True, check=False
            )
            has_report = "--json" in options and result.stdout
            event.update(fields)
            event["exit_status"] = result.returncode
            event["report"] = json.loads(result.stdout) if has_report else None
            event["stderr"] = result.stderr[-400:] if result.returncode else ""
        return event

    def start_overload_monitor(self, list_pids: Callable[[], list[int]]) -> None:
        threading.Thread(
            target=self.monitor_overload, args=[list_pids], daemon=True
        ).start()

    def monitor_overload(self, list_pids: Callable[[], list[int]]) -> None:
        """Records each interval in which a thread waited for a core, or a counter of the machine rose."""
        previous_waits: dict[Path, int] = {}
        previous_counters = read_machine_counters()
        while True:
            start_us = read_clock_us()
            time.sleep(SAMPLE_INTERVAL_US / 1e6)
            waits, counters = read_cpu_waits_us(list_pids()), read_machine_counters()
            end_us = read_clock_us()
            delays = [
                wait - previous_waits.get(path, wait) for path, wait in waits.items()
            ]
            period = {"start_us": start_us, "end_us": end_us}
            delay_us = max([end_us - start_us - SAMPLE_INTERVAL_US, *delays])
            if delay_us > MAX_STANDBY_WAIT_US and self.name.startswith("node"):
                self.append_event({"kind": "cpu-wait", "log": self.name, **period})
            if delay_us > MAX_CPU_WAIT_US:
                self.append_event(
                    {
                        "kind": "overload",
                        "machine_index": self.machine_index,
                        "log": self.name,
                        **period,
                    }
                )
            for kind, value in counters.items():
                increase = value - previous_counters[kind]
                if increase > (MAX_CPU_WAIT_US if kind == "steal" else 0):
                    self.append_event(
                        {"kind": kind, "increase": increase, "log": self.name, **period}
                    )
            previous_waits, previous_counters = waits, counters


def read_cpu_waits_us(pids: list[int]) -> dict[Path, int]:
    waits = {}
    for pid in pids:
        with suppress(OSError, IndexError):  # The process has ended.
            for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
                waits[path] = int(path.read_text().split()[1]) // 1000
    return waits


def read_machine_counters() -> dict[str, int]:
    """Returns a counter for each event kind. All but `overflow` serve only for diagnosis."""
    return {
        "overflow": read_udp_drop_count(),
        "interface-drop": read_interface_drop_count(),
        "steal": read_steal_time_us(),
    }


def read_steal_time_us() -> int:
    """Returns the total time for which the machine's virtual CPUs have waited for the hypervisor."""
    tick_count = int(Path("/proc/stat").read_text().split()[8])
    return tick_count * 1_000_000 // os.sysconf("SC_CLK_TCK")


def read_interface_drop_count() -> int:
    """Counts the packets that the network interfaces have dropped, on receive and on transmit."""
    lines = Path("/proc/net/dev").read_text().splitlines()[2:]
    return sum(int(line.split()[column]) for line in lines for column in (4, 12))


def read_udp_drop_count() -> int:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Udp:"))
    return int(values[names.index("RcvbufErrors")])
