#!/usr/bin/env python3
"""Drains and reboots each machine of a Kubernetes cluster under load, and then updates the pods.

Usage: unshare --net check_maintenance.py BINARY [MANIFEST]

It needs etcd, kube-apiserver, kube-controller-manager, kube-scheduler, kubectl, ip and openssl.
"""

import json
import os
import shlex
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from kubelet import Kubelet, run_kubectl

MACHINES = ["node-1", "node-2", "node-3"]
CONNECTION_COUNT = 300
TIMEOUT_S = 120
WORKLOAD = """
[connection]
idle_timeout = "5s"
[[class]]
name = "player"
echo = { rate_hz = 10, request_bytes = 50, response_bytes = 100 }
"""


def run_command(command: str) -> None:
    subprocess.run(shlex.split(command), stdout=subprocess.DEVNULL, check=True)


def start_process(
    cleanup: ExitStack, name: str, command: str
) -> subprocess.Popen[bytes]:
    with open(f"{name}.out", "w") as output, open(f"{name}.log", "w") as log:
        process = subprocess.Popen(shlex.split(command), stdout=output, stderr=log)
    cleanup.callback(process.kill)
    return process


def wait_until(description: str, is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not is_done():
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.1)


def start_control_plane(cleanup: ExitStack) -> None:
    run_command("openssl genrsa -out accounts.key 2048")
    token = os.urandom(16).hex()
    Path("tokens.csv").write_text(f"{token},admin,admin,system:masters\n")
    os.environ["KUBECONFIG"] = "kubeconfig"
    for command in [
        "set-cluster test --server=https://127.0.0.1:6443 --certificate-authority=tls/apiserver.crt",
        f"set-credentials admin --token={token}",
        "set-context test --cluster=test --user=admin",
        "use-context test",
    ]:
        run_command(f"kubectl config {command}")
    start_process(cleanup, "etcd", "etcd --data-dir=etcd --unsafe-no-fsync")
    start_process(
        cleanup,
        "api-server",
        "kube-apiserver --etcd-servers=http://127.0.0.1:2379 --cert-dir=tls --token-auth-file=tokens.csv"
        " --bind-address=127.0.0.1 --advertise-address=127.0.0.1 --endpoint-reconciler-type=none"
        " --service-account-issuer=test --service-account-key-file=accounts.key"
        " --service-account-signing-key-file=accounts.key --allow-privileged"
        " --disable-admission-plugins=ServiceAccount,TaintNodesByCondition",
    )
    probe = ["kubectl", "get", "--raw", "/readyz"]
    wait_until(
        "the API server is ready",
        lambda: subprocess.run(probe, capture_output=True, check=False).returncode == 0,
    )
    options = "--kubeconfig=kubeconfig --leader-elect=false --secure-port=0"
    controllers = "--controllers=daemonset,deployment,disruption,replicaset"
    start_process(
        cleanup, "controllers", f"kube-controller-manager {options} {controllers}"
    )
    start_process(cleanup, "scheduler", f"kube-scheduler {options}")


def check_maintenance(cleanup: ExitStack, binary: Path, manifest: Path) -> None:
    program = shlex.quote(str(binary))
    run_command(
        f"{program} init --dir site --site test --mode relay --service-address 127.0.0.1:4433 --workers 1"
        " --metrics-port 9100 --router 127.0.0.10:7000 --node 127.0.0.11:7000,127.0.0.12:7000,127.0.0.13:7000"
    )
    start_process(
        cleanup, "router", f"{program} router --config site/router-1/router.toml"
    )
    kubelet = Kubelet(binary, MACHINES)
    for machine in MACHINES:
        cleanup.callback(kubelet.power_off, machine)

    def run_kubelet_until(description: str, is_done: Callable[[], bool]) -> None:
        def poll_condition() -> bool:
            kubelet.synchronize_pods()
            return is_done()

        wait_until(description, poll_condition)

    def wait_for_kubectl(arguments: str) -> int:
        process = start_process(cleanup, "kubectl", f"kubectl {arguments}")
        run_kubelet_until(
            f"kubectl {arguments} has ended", lambda: process.poll() is not None
        )
        return process.returncode

    def are_all_ready() -> bool:
        return [it.is_ready for it in kubelet.containers.values()] == [True] * len(
            MACHINES
        )

    run_kubectl("apply", "--filename", str(manifest))
    run_kubelet_until("every machine has a ready node", are_all_ready)
    Path("workload.toml").write_text(WORKLOAD)
    load = start_process(
        cleanup,
        "load",
        f"{program} load --address 127.0.0.1:4433 --ca-certificate site/ca.pem --workload workload.toml"
        f" --connections {CONNECTION_COUNT} --duration {TIMEOUT_S}s --json",
    )
    time.sleep(3)
    for machine, other_machine in zip(
        MACHINES, MACHINES[1:] + MACHINES[:1], strict=True
    ):
        assert (
            wait_for_kubectl(
                f"drain {machine} --ignore-daemonsets --delete-emptydir-data"
            )
            == 0
        )
        assert all(it.machine != machine for it in kubelet.containers.values()), (
            f"kubectl drain has left a node running on {machine}"
        )
        kubelet.power_off(machine)
        wait_for_kubectl(f"drain {other_machine} --delete-emptydir-data --timeout=1s")
        assert "disruption budget" in Path("kubectl.log").read_text()
        run_kubectl("uncordon", machine, other_machine)
        run_kubelet_until(f"{machine} has a ready node again", are_all_ready)
    old_pods = set(kubelet.containers)
    run_kubectl("rollout", "restart", "deployment/quic-handoff-node")
    assert wait_for_kubectl("rollout status deployment/quic-handoff-node") == 0
    assert are_all_ready() and old_pods.isdisjoint(kubelet.containers)
    assert load.poll() is None, "the load has ended before the maintenance"
    assert load.wait(TIMEOUT_S) == 0, Path("load.out").read_text()
    report = json.loads(Path("load.out").read_text())
    assert report["lost_count"] == 0, report
    print(f"passed: none of {CONNECTION_COUNT} connections was lost")


def main() -> None:
    default_manifest = (
        Path(__file__).resolve().parents[2] / "deploy/kubernetes/node.yaml"
    )
    binary = Path(sys.argv[1]).resolve()
    manifest = Path(sys.argv[2] if len(sys.argv) > 2 else default_manifest).resolve()
    with tempfile.TemporaryDirectory() as directory, ExitStack() as cleanup:
        os.chdir(directory)
        run_command("ip link set lo up")
        start_control_plane(cleanup)
        check_maintenance(cleanup, binary, manifest)


if __name__ == "__main__":
    main()
