"""Creates the directory of one run: its settings, and its site's configuration files."""

import argparse
import re
import shutil
import subprocess
from collections.abc import Iterable
from pathlib import Path

from plan import EVICTION_TIMEOUT_S, KEY_ROTATION, NODES, PLANS, ROUTERS
from settings import (
    BACKEND_PORT,
    CONNECTOR_PORT,
    LOADS,
    METRICS_PORT,
    ROUTER_METRICS_PORT,
    SERVICE_PORT,
    Settings,
    save_settings,
)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument(
        "--binary",
        type=Path,
        action="append",
        required=True,
        help="repeat it to mix releases, the oldest first: each member alternates between them",
    )
    parser.add_argument(
        "--mode",
        choices=["direct", "relay", "ecmp"],
        default="relay",
        help="ecmp is direct mode without routers",
    )
    parser.add_argument(
        "--fast-path",
        action="store_true",
        help="turn the fast path on; it works only under run-faults",
    )
    parser.add_argument(
        "--replication", action="store_true", help="give each connection a standby"
    )
    parser.add_argument("--load", choices=LOADS, default="large")
    parser.add_argument(
        "--busy-count",
        type=int,
        default=4000,
        help="the connections of each client machine that make a peak load",
    )
    parser.add_argument("--plan", choices=PLANS, default="random")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=int, default=100)
    parser.add_argument("--mtu", type=int, default=1500, help="between the members")
    parser.add_argument(
        "--workers",
        type=int,
        help="of each node: by default 2, or 1 with a peak load or `compact`",
    )
    parser.add_argument("--connector-workers", type=int, default=4)
    parser.add_argument("--retry-threshold", type=int, help="of each node")
    parser.add_argument(
        "--event-cost-us",
        type=int,
        help="of the probe application, so that fewer clients make a peak load",
    )
    parser.add_argument("--client-ip", required=True)
    parser.add_argument(
        "--router-ips",
        nargs="+",
        required=True,
        help="each has two routers, and its own clients",
    )
    parser.add_argument("--node-ips", nargs=len(NODES), required=True)
    parser.add_argument("--service-ip", help="by default, each of --router-ips")
    return parser.parse_args()


def run_command(binary: str, arguments: str, directory: Path) -> None:
    subprocess.run(
        [binary, *arguments.split(), "--dir", directory],
        stdout=subprocess.DEVNULL,
        check=True,
    )


def set_value(paths: Iterable[Path], key: str, value: object) -> None:
    for path in paths:
        path.write_text(
            re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", path.read_text())
        )


def create_site(settings: Settings, options: argparse.Namespace) -> None:
    site_directory = options.directory / "site"
    arguments = f"init --site audit --workers 2 --service-address {settings.service_ips[0]}:{SERVICE_PORT}"
    if settings.has_rooms:
        arguments += " --application rooms"
    if settings.mode == "ecmp":
        arguments += f" --mode direct --metrics-port {METRICS_PORT}"
    else:
        arguments += f" --mode {settings.mode}"
        arguments += "".join(
            f" --router {router_ip}:7000 --router {router_ip}:7100"
            for router_ip in options.router_ips
        )
    arguments += "".join(f" --node {node_ip}:7000" for node_ip in options.node_ips)
    if settings.has_gateway:
        arguments += (
            f" --application gateway --backend {settings.client_ip}:{BACKEND_PORT}"
            f" --connector {settings.client_ip}:{CONNECTOR_PORT}"
        )
    run_command(settings.binaries[0], arguments, site_directory)
    set_value(site_directory.glob("*/*.toml"), "mtu", options.mtu)
    set_value(
        site_directory.glob("*/connector.toml"), "workers", options.connector_workers
    )
    set_value(
        site_directory.glob("*/node.toml"), "max_connections_per_address", 100_000
    )
    for path in site_directory.glob("*/node.toml"):
        text = path.read_text()
        if options.retry_threshold is not None:
            text = text.replace(
                "[limits]", f"[limits]\nretry_threshold = {options.retry_threshold}"
            )
        if settings.plan == "evictions":
            text = text.replace(
                "[site]", f'[site]\neviction_timeout = "{EVICTION_TIMEOUT_S}s"'
            )
        if settings.load == "compact":
            text += '\n[transport]\nidle_timeout = "180s"\n'
        probe_settings = ""
        if options.event_cost_us:
            probe_settings += f"event_cost_us = {options.event_cost_us}\n"
        # A member's wait for a core can look like a slow path. Release 0.1.1 lacks this key.
        if (
            settings.load in ("small", "large", "compact", "handshakes")
            and len(settings.binaries) == 1
        ):
            probe_settings += "disables_datagram_expiry = true\n"
        if probe_settings:
            text += f"\n[application.settings]\n{probe_settings}"
        if settings.has_replication:
            text += "\n[replication]\nenabled = true\n"
        path.write_text(text)
    if settings.is_peak or settings.load == "compact" or options.workers:
        set_value(site_directory.glob("*/node.toml"), "workers", options.workers or 1)
    for path in site_directory.glob("*/router.toml"):
        index = int(path.parent.name.removeprefix("router-")) - 1
        service_ip = settings.service_ips[index // len(ROUTERS)]
        set_value([path], "addresses", [f"{service_ip}:{SERVICE_PORT}"])
        metrics_address = f"127.0.0.1:{ROUTER_METRICS_PORT + index + 1}"
        path.write_text(f'metrics_address = "{metrics_address}"\n{path.read_text()}')
    if settings.uses_fast_path:
        role = "router" if settings.mode == "relay" else "[nr]*"
        for path in site_directory.glob(f"*/{role}.toml"):
            if path.stem in ("node", "router"):
                path.write_text(path.read_text() + "\n[fast_path]\nenabled = true\n")


def create_keyrings(binary: str, site_directory: Path) -> None:
    """Saves the keyrings after each step of the rotation, in a directory named after the step."""
    previous_directory = site_directory
    for rotation_step in KEY_ROTATION:
        directory = site_directory / rotation_step
        directory.mkdir()
        for path in previous_directory.glob("*keyring.toml"):
            shutil.copy(path, directory)
        # The site is not running yet. The plan loads each step everywhere before the next.
        run_command(binary, f"keys {rotation_step} --force", directory)
        previous_directory = directory


def main() -> None:
    options = parse_options()
    settings = Settings(
        binaries=[str(path.resolve()) for path in options.binary],
        mode=options.mode,
        load=options.load,
        plan=options.plan,
        seed=options.seed,
        duration_s=options.duration_s,
        client_ip=options.client_ip,
        service_ips=[options.service_ip] if options.service_ip else options.router_ips,
        node_ips=options.node_ips,
        uses_fast_path=options.fast_path,
        has_replication=options.replication,
        busy_count=options.busy_count,
    )
    options.directory.mkdir()
    save_settings(settings, options.directory)
    create_site(settings, options)
    if settings.plan == "maintenance":
        create_keyrings(settings.binaries[-1], options.directory / "site")


if __name__ == "__main__":
    main()
