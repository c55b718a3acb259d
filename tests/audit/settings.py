"""The parameters of one run, which every machine reads from the run's directory."""

import json
from dataclasses import asdict, dataclass
from pathlib import Path

TOOL = Path(__file__).resolve().parent / "target/release/quic-handoff-audit"
SERVICE_PORT = 4433
BACKEND_PORT = 9000
CONNECTOR_PORT = 9001
# Among the ports that a partition blocks.
METRICS_PORT = 7199
# Router N serves its metrics on this loopback port plus N.
ROUTER_METRICS_PORT = 9100
# A worker compacts idle connections once it has 40,000. The checker does not examine these.
FILLER_COUNT = 46_000
FILLER_WORKLOAD = (
    Path(__file__).resolve().parents[2] / "workloads/hard-cases/very-idle.toml"
)
# The concurrent connections of each workload in `src/workloads.rs`.
LOADS = {
    "small": "interactive=40 shared-socket=500 short-lived=20 upload=1 slow-reader=2 "
    "slow-handshake=30 many-streams=1 idle=50 unreachable=50 realtime=150 migrating=20",
    "large": "interactive=100 shared-socket=2000 short-lived=60 upload=2 slow-reader=4 "
    "slow-handshake=60 many-streams=3 idle=200 unreachable=200 realtime=150 migrating=50",
    # This load also has `FILLER_COUNT` connections of the binary's own `load` command.
    "compact": "--ramp-s=10 interactive=20 realtime=20 dormant=3000",
    # With `--workers 1 --event-cost-us 150`, it needs about one and a half nodes.
    "saturating": "interactive=40 realtime=10 short-lived=10 migrating=10 download=8 hot=6",
    # Many open handshakes, for takeovers.
    "handshakes": "interactive=40 realtime=40 slow-handshake=300 short-lived=100",
    # A peak load also has `busy_count` connections of the workload `busy`, `rooms` or `gateway`.
    "peak": "interactive=100 short-lived=30 slow-handshake=60 upload=1 slow-reader=10 "
    "many-streams=1 idle=100 unreachable=100 realtime=100 migrating=30",
    "peak-rooms": "",
    "peak-gateway": "",
    "small-rooms": "rooms=120",
    "small-gateway": "gateway=50",
    "large-gateway": "gateway=400",
}


@dataclass(frozen=True)
class Settings:
    binaries: list[str]
    mode: str
    load: str
    plan: str
    seed: int
    duration_s: int
    client_ip: str
    # One for each machine with routers.
    service_ips: list[str]
    node_ips: list[str]
    uses_fast_path: bool
    has_replication: bool
    busy_count: int

    @property
    def is_peak(self) -> bool:
        return self.load.startswith("peak")

    @property
    def has_rooms(self) -> bool:
        return self.load.endswith("rooms")

    @property
    def has_fencing_routers(self) -> bool:
        """If so, a takeover needs no proof of death, and P3 holds at the routers' output."""
        return self.has_replication and self.mode == "relay"

    def supports_action(self, action: str) -> bool:
        if action == "upgrade":
            return len(self.binaries) == 1
        # In relay mode, no reply leaves a node from the service port.
        return action != "mute" or self.mode != "relay"

    def list_client_arguments(self) -> list[str]:
        arguments = LOADS[self.load].split()
        if self.load == "peak":
            arguments.append(f"busy={self.busy_count}")
        elif self.is_peak:
            workload = self.load.removeprefix("peak-")
            arguments += ["--threads=12", f"{workload}={self.busy_count}"]
        return arguments

    @property
    def has_gateway(self) -> bool:
        return self.load.endswith("gateway")


def save_settings(settings: Settings, directory: Path) -> None:
    (directory / "settings.json").write_text(json.dumps(asdict(settings)))


def load_settings(directory: Path) -> Settings:
    return Settings(**json.loads((directory / "settings.json").read_text()))
