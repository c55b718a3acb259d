#!/usr/bin/env python3
"""Writes the configuration of one `relay` site whose first machines run nodes, and whose others run a router each."""

import argparse
import json
import re
import subprocess
from pathlib import Path

SERVICE_ADDRESS = "127.0.0.1:4433"
BASE_PORT = 7000
PORT_STRIDE = 20
METRICS_PORT = 9100


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True, help="the quic-handoff executable")
    parser.add_argument(
        "--site", type=Path, required=True, help="the directory to create"
    )
    parser.add_argument(
        "--addresses",
        type=Path,
        required=True,
        help="a file with each machine's IP address",
    )
    parser.add_argument("--node-machines", type=int, required=True)
    parser.add_argument("--nodes-per-machine", type=int, default=5)
    parser.add_argument(
        "--workers", type=int, default=1, help="for each node and router"
    )
    parser.add_argument("--mtu", type=int, default=9000)
    parser.add_argument(
        "--replication", action="store_true", help="give every connection a standby"
    )
    options = parser.parse_args()

    addresses = options.addresses.read_text().split()
    node_hosts, router_hosts = (
        addresses[: options.node_machines],
        addresses[options.node_machines :],
    )
    if not node_hosts or not router_hosts:
        parser.error(
            f"--node-machines must be from 1 to {len(addresses) - 1}, not {options.node_machines}"
        )
    # Consecutive server IDs are on different machines, because a rollout drains them at the same time.
    nodes = [
        f"{host}:{BASE_PORT + slot * PORT_STRIDE}"
        for slot in range(options.nodes_per_machine)
        for host in node_hosts
    ]
    command = [
        options.binary,
        "init",
        f"--dir={options.site}",
        "--site=fleet",
        "--mode=relay",
        f"--workers={options.workers}",
        f"--service-address={SERVICE_ADDRESS}",
        f"--metrics-port={METRICS_PORT}",
        *(f"--node={node}" for node in nodes),
        *(f"--router={host}:{BASE_PORT}" for host in router_hosts),
    ]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    for path in [
        *options.site.glob("node-*/node.toml"),
        *options.site.glob("router-*/router.toml"),
    ]:
        text = path.read_text().replace("mtu = 1500", f"mtu = {options.mtu}")
        # All clients of a generator have one address.
        text = text.replace("per_address = 1000", "per_address = 100000")
        if path.name == "router.toml":
            text = re.sub(
                r"(?m)^workers = .*",
                f'workers = {options.workers}\nrouting_lag = "500ms"',
                text,
            )
        elif options.replication:
            text += "\n[replication]\nenabled = true\n"
        path.write_text(text)
    layout = {
        "service_address": SERVICE_ADDRESS,
        "node_machine_count": len(node_hosts),
        "node_count": len(nodes),
        "router_count": len(router_hosts),
    }
    (options.site / "layout.json").write_text(json.dumps(layout))


if __name__ == "__main__":
    main()
