"""Stands in for the kubelets of all machines, and runs each pod's container as a local process.

It applies the arguments, the environment, the readiness probe and the grace period. It runs no init
container, and applies no security context or resource limit.
"""

import json
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Resource = dict[str, Any]


def run_kubectl(*arguments: str, resource: Resource | None = None) -> str:
    text = json.dumps(resource) if resource else None
    return subprocess.run(
        ["kubectl", *arguments],
        input=text,
        stdout=subprocess.PIPE,
        text=True,
        check=True,
    ).stdout


@dataclass
class Container:
    machine: str
    process: subprocess.Popen[bytes]
    probe_command: list[str]
    is_ready: bool | None = None
    kill_time: float | None = None


class Kubelet:
    """Machine `node-N` has the directory `site/node-N` as its `/etc/quic-handoff`."""

    def __init__(self, binary: Path, machines: list[str]) -> None:
        self.binary = str(binary)
        self.containers: dict[str, Container] = {}
        for machine in machines:
            labels = {"kubernetes.io/hostname": machine, "quic-handoff/role": "node"}
            capacity = {"cpu": "64", "memory": "64Gi", "pods": "10"}
            status = {
                "capacity": capacity,
                "conditions": [{"type": "Ready", "status": "True"}],
            }
            metadata = {"name": machine, "labels": labels}
            node = {
                "apiVersion": "v1",
                "kind": "Node",
                "metadata": metadata,
                "status": status,
            }
            run_kubectl("create", "--filename=-", resource=node)

    def synchronize_pods(self) -> None:
        for pod in json.loads(run_kubectl("get", "pods", "--output=json"))["items"]:
            name = pod["metadata"]["name"]
            if "deletionTimestamp" in pod["metadata"]:
                self.stop_container(name, pod["metadata"]["deletionGracePeriodSeconds"])
            elif name in self.containers:
                self.probe_container(name)
            elif "nodeName" in pod["spec"]:
                self.containers[name] = self.start_container(name, pod["spec"])

    def power_off(self, machine: str) -> None:
        for container in self.containers.values():
            if container.machine == machine:
                container.process.kill()

    def start_container(self, name: str, specification: Resource) -> Container:
        machine, (container,) = specification["nodeName"], specification["containers"]

        def map_paths(words: list[str]) -> list[str]:
            return [
                word.replace("/etc/quic-handoff", f"site/{machine}") for word in words
            ]

        # Each variable names a mounted directory.
        environment = {it["name"]: f"{machine}{it['value']}" for it in container["env"]}
        for directory in environment.values():
            Path(directory).mkdir(parents=True, exist_ok=True)
        with open(f"{name}.log", "w") as log:
            command = [self.binary, *map_paths(container["args"])]
            process = subprocess.Popen(command, env=environment, stderr=log)
        probe_arguments = map_paths(container["readinessProbe"]["exec"]["command"][1:])
        return Container(machine, process, [self.binary, *probe_arguments])

    def probe_container(self, name: str) -> None:
        container = self.containers[name]
        probe = subprocess.run(
            container.probe_command, capture_output=True, check=False
        )
        if container.is_ready != (probe.returncode == 0):
            container.is_ready = probe.returncode == 0
            condition = {
                "type": "Ready",
                "status": str(container.is_ready),
                "lastTransitionTime": time.strftime("%FT%TZ", time.gmtime()),
            }
            patch = json.dumps(
                {"status": {"phase": "Running", "conditions": [condition]}}
            )
            run_kubectl("patch", "pod", name, "--subresource=status", "--patch", patch)

    def stop_container(self, name: str, grace_period_s: int) -> None:
        container = self.containers.get(name)
        if container is None or container.process.poll() is not None:
            self.containers.pop(name, None)
            run_kubectl(
                "delete",
                "--raw",
                f"/api/v1/namespaces/default/pods/{name}?gracePeriodSeconds=0",
            )
        elif container.kill_time is None:
            container.kill_time = time.monotonic() + grace_period_s
            container.process.terminate()
        elif time.monotonic() > container.kill_time:
            container.process.kill()
