"""Drives a local site under load as an outside script would, with documented commands only."""

import argparse
import json
import os
import select
import shlex
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from events import EventLog, Record, wait_until
from settings import TOOL

DRAIN_FIELDS = {
    "moved",
    "remaining",
    "ownership_ms",
    "safe_to_stop_ms",
    "max_freeze_ms",
}
INTERACTIVE_COUNT = 300
DURATION_S = 70


class Site:
    def __init__(self, binary: Path, size_options: str) -> None:
        self.binary = binary
        self.events = EventLog(Path("driver-events.jsonl"))
        options = f"--dir site {size_options} --routers 1 --routing-lag-ms 500 --application probe"
        self.process = subprocess.Popen(
            [binary, "cluster", "up", *options.split()], stdout=subprocess.DEVNULL
        )
        manifest_path = Path("site/cluster.json")
        wait_until("cluster.json", manifest_path.exists)
        self.manifest = json.loads(manifest_path.read_text())
        self.configs = {
            node["server_id"]: Path(node["config"]) for node in self.manifest["nodes"]
        }
        for node in self.manifest["nodes"]:
            Path(f"{node['server_id']}.pid").write_text(str(node["pid"]))
        Path("router.pid").write_text(str(self.manifest["routers"][0]["pid"]))
        self.events.start_overload_monitor(
            lambda: [int(path.read_text() or 0) for path in Path().glob("*.pid")]
        )

    def expect_value(self, description: str, actual: object, expected: object) -> None:
        if actual != expected:
            self.events.record_problem(
                "site", f"{description} is {actual}, expected {expected}"
            )

    def run_command(
        self, name: str, server_id: int, *options: str, kind: str = ""
    ) -> Record:
        return self.events.record_command(
            f"node-{server_id}",
            self.binary,
            name,
            self.configs[server_id],
            *options,
            kind=kind,
        )

    def get_status(self, server_id: int) -> tuple[str, int]:
        report = self.run_command("status", server_id, "--json")["report"]
        if report is None:
            return "unreachable", 0
        self.expect_value("server_id", report["server_id"], server_id)
        return report["state"], report["connections"]

    def count_connections(self) -> int:
        return sum(self.get_status(server_id)[1] for server_id in self.configs)

    def start_clients(
        self, connection_count: int, duration_s: int
    ) -> subprocess.Popen[bytes]:
        options = {
            "--server": self.manifest["service_address"],
            "--ca-certificate": self.manifest["ca_certificate"],
            "--output-directory": ".",
            "--duration-s": duration_s,
            "interactive": INTERACTIVE_COUNT,
            "shared-socket": connection_count - INTERACTIVE_COUNT,
        }
        return subprocess.Popen(
            [TOOL, "client", *(f"{name}={value}" for name, value in options.items())]
        )

    def drain_node(self, server_id: int, connection_count: int) -> None:
        report = self.run_command("drain", server_id, "--json")["report"]
        self.expect_value(
            "the set of missing fields", DRAIN_FIELDS - set(report), set()
        )
        self.expect_value("moved", report["moved"], connection_count)

    def start_node(self, server_id: int) -> subprocess.Popen[bytes]:
        arguments = [str(self.binary), "node", "--config", str(self.configs[server_id])]
        process = subprocess.Popen(arguments, stderr=subprocess.DEVNULL)
        Path(f"{server_id}.pid").write_text(str(process.pid))
        wait_until(
            f"node {server_id} to serve",
            lambda: self.get_status(server_id)[0] == "serving",
        )
        return process

    def check_drain_options(self, connection_count: int) -> None:
        """Node 1 must have every connection, and is drained afterwards."""
        event = self.run_command("drain", 1, "--dry-run", kind="dry-run")
        self.expect_value(
            "the result of --dry-run",
            (event["exit_status"], *self.get_status(1)),
            (0, "serving", connection_count),
        )
        event = self.run_command(
            "drain", 1, "--limit=10", "--target=3", kind="partial-drain"
        )
        self.expect_value(
            "the result of --limit and --target",
            (event["exit_status"], *self.get_status(3)),
            (0, "serving", 10),
        )
        event = self.run_command("drain", 1, "--timeout=100ms", kind="partial-drain")
        self.expect_value(
            "the result of --timeout",
            (event["exit_status"], self.get_status(1)[0]),
            (4, "cordoned"),
        )
        with subprocess.Popen(
            [self.binary, "drain", "--config", self.configs[1]],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        ) as command:
            wait_until("the drain", lambda: self.get_status(1)[0] != "cordoned")
            command.kill()
        wait_until(
            "the end of a drain whose command was killed",
            lambda: self.get_status(1) == ("drained", 0),
        )

    def restart_node(self, server_id: int) -> None:
        """Acts as `systemctl restart` does."""
        descriptor = os.pidfd_open(int(Path(f"{server_id}.pid").read_text()))
        with self.events.record_period("restart", f"node-{server_id}"):
            signal.pidfd_send_signal(descriptor, signal.SIGTERM)
            select.select([descriptor], [], [])
        os.close(descriptor)
        self.start_node(server_id)

    def run_rollout(self, *options: str) -> None:
        cases = "".join(
            f"{server_id}) config={shlex.quote(str(config))};; "
            for server_id, config in self.configs.items()
        )
        command = (
            f"case $QUIC_HANDOFF_SERVER_ID in {cases}esac; pid_file=$QUIC_HANDOFF_SERVER_ID.pid; "
            "echo start $QUIC_HANDOFF_SERVER_ID >>patches.log; "
            f"kill -KILL $(cat $pid_file); sleep 0.3; {shlex.quote(str(self.binary))} node "
            '--config "$config" >/dev/null 2>&1 & echo $! >$pid_file; echo end >>patches.log'
        )
        result = self.run_command("rollout", 1, "--exec", command, *options)
        self.expect_value(
            f"the exit status of rollout {result['stderr']}", result["exit_status"], 0
        )


def run_contract(binary: Path, connection_count: int) -> None:
    site = Site(binary, "--nodes 4 --workers 4 --router-workers 4")
    for server_id in (2, 3, 4):
        site.drain_node(server_id, 0)
    refusal = subprocess.run(
        [binary, "drain", "--config", site.configs[1]], capture_output=True, check=False
    )
    site.expect_value(
        "the exit status for the last serving node", refusal.returncode, 3
    )

    clients = site.start_clients(connection_count, DURATION_S)
    wait_until(
        "every connection", lambda: site.get_status(1) == ("serving", connection_count)
    )
    # A late copy of an Initial packet opens a second handshake, which `moved` would count.
    wait_until(
        "the timeout of surplus handshakes",
        lambda: site.run_command("status", 1, "--json")["report"]["handshakes"] == 0,
    )
    for server_id in (2, 3, 4):
        site.expect_value(
            "the exit status of undrain",
            site.run_command("undrain", server_id)["exit_status"],
            0,
        )
        site.expect_value(
            "the status after undrain", site.get_status(server_id), ("serving", 0)
        )

    site.expect_value(
        "the exit status of declare-dead for a live node",
        site.run_command("declare-dead", 2, "--node=1")["exit_status"],
        1,
    )
    site.drain_node(1, connection_count)
    with site.events.record_period("power-off", "node-1"):
        os.kill(site.manifest["nodes"][0]["pid"], signal.SIGKILL)
    time.sleep(2)
    restarted = site.start_node(1)

    # Every connection returns to the restarted node, which SIGTERM then drains.
    for server_id in (2, 3, 4):
        site.drain_node(server_id, site.get_status(server_id)[1])
        site.expect_value(
            "the status after drain", site.get_status(server_id), ("drained", 0)
        )
    site.expect_value(
        "the status of node 1", site.get_status(1), ("serving", connection_count)
    )
    site.run_command("undrain", 2)
    with site.events.record_period("sigterm", "node-1") as event:
        restarted.terminate()
        event["exit_status"] = restarted.wait()
    site.expect_value(
        "the status of node 2", site.get_status(2), ("serving", connection_count)
    )
    site.start_node(1)
    for server_id in (3, 4):
        site.run_command("undrain", server_id)
    site.run_rollout()
    site.expect_value(
        "the connection count after rollout", site.count_connections(), connection_count
    )

    with ThreadPoolExecutor() as pool:
        list(pool.map(site.restart_node, site.configs))
    for name in ("drain", "undrain"):
        for server_id in (2, 3, 4):
            site.run_command(name, server_id)
    site.check_drain_options(connection_count)

    site.expect_value("the exit status of the clients", clients.wait(), 0)
    site.process.terminate()
    site.expect_value("the exit status of cluster up", site.process.wait(), 0)
    router_directory = Path(f"/proc/{site.manifest['routers'][0]['pid']}")
    site.expect_value(
        "whether the router outlived cluster up", router_directory.exists(), False
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("connection_count", type=int)
    command_line = parser.parse_args()
    run_contract(command_line.binary.resolve(), command_line.connection_count)
