# Safe defaults for the units and for Kubernetes

## Kubernetes maintenance

`kubectl drain` skips a DaemonSet's pods, and the kubelet's graceful shutdown is off by default. So "drain, then reboot" sent no SIGTERM.
`tests/kubernetes` shows it with the old manifest: `kubectl drain` exits with 0 while the node still runs.

| Option | Result |
|---|---|
| Document the removal of a label before maintenance | Managed upgrades and autoscalers do not read documents |
| A sidecar that drains when its machine is cordoned | `kubectl drain` does not wait for it, and it needs API access |
| The DaemonSet, and an evictable pod whose `preStop` drains the node | With too few such pods a machine is silently unprotected. Each new one must undrain, also an operator's drain |
| **A Deployment with anti-affinity and a disruption budget** | The eviction is the tested SIGTERM path. `replicas` must follow the machines, but a wrong number only leaves a machine empty or holds a drain |

Only the last was built. Against Kubernetes 1.34's API server, controllers and scheduler, with a simulated kubelet, three drains with a power-off and a
rolling update lost none of 300 connections, and the budget refused each second drain. The init container, the mounts and the priority have not run.

The socket buffers' limit comes from a privileged init container. `CAP_NET_ADMIN` would also do, but would let the node change the machine's network.

## A router or connector could read the node's keys

All three units had one user and one directory.

| Option | Result |
|---|---|
| A user for each role | An upgrade in place needs the old process's user, for `SO_REUSEPORT` and the handover sockets. Installed sites would need a restart, and new owners for their files |
| Hide the keys, or bind only the role's files | A mount on a file ends when that file is replaced. The key would reappear, or the keyring vanish |
| A directory for each role | Installed sites stay exposed until someone moves their files |
| **Hide the directory, and run from a copy** | Holds for every layout from the first reload on, and rolls back |

`config export` makes the copy at each start and reload. A timer repeats it for the connector, which promises to read a renewed certificate without a reload.
Each unit has its own group, because the kernel opens `/proc/PID/root` of a dumpable process to the same user and group. `tests/systemd` checks both paths.

**What remains.** The shared user lets a router signal the node, and ask a connector for a handover. Keys outside `/etc/quic-handoff` are not hidden.

## Library updates

needrestart restarts a service whose libraries have changed, which closes a connector's sessions. An exception would leave the old library in use,
so the package gives needrestart a command for each unit that reloads it.
