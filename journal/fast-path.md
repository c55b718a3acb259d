# The fast path

## Problem and roofline

Two thirds of a node's time was in the kernel. A message of the reference workload is 1.2 packets in and 1.55 out.

| Work | µs for a message |
|---|---|
| `AF_XDP` sends, 1.9 µs each ([packet-io.md](packet-io.md)) | 2.9 |
| The transport, with warm caches | 2.4 |
| The program: headers, one AES block and a copy, about 0.4 µs each | 0.5 |
| **Roofline** | **5.8** |
| Measured beyond it: cache misses and the application | about 4 |
| Wake-ups | about 3 |
| The virtual switch and the client's stack, which a real server does not run | 4.6 |
| **Measured** | **16.9** |

## The three designs

Figures are from `bench --veth` with the reference workload, in µs for a message and with the median delay. quinn took 49.3 and 0.76 ms.

| Design | CPU | Of which the router's threads | Delay, ms | Runs |
|---|---|---|---|---|
| Sockets and a packing router | 25.3 | 4.8 | 0.80 | 3 |
| A packing router that reads the program's rings ([`FORWARD=0`](../experiments/wake-ups/each-change.patch)) | 19.4 | 3.2 | 0.71 | 1 |
| **Forwarding in the router's kernel** | 20.7 | 0 | 0.66 | 3 |
| **No router, with steering on the node** | 16.9 | | 0.61 | 3 |

We had expected forwarding to win clearly. On veth it ties with packing, because each frame crosses the switch again and wakes the
node's worker alone. In a profile, the router's program and its redirect take about 1.2 µs, a quarter of the socket router's 4.8; with the
second crossing and the wake-ups, the receive softirq grows by 2.5 µs. We chose forwarding for its delay, and because it needs no
router core. Packing remains for `relay` mode, for nodes on other segments, and for draining nodes.

| Each half by itself, `standalone` | CPU | Runs |
|---|---|---|
| Neither, 8 workers | 25.5 (22.6-26.3) | 3 |
| Receive only, 6 workers | 18.5 | 1 |
| Send only, 6 workers | 18.6 | 1 |
| Both, 6 workers | 16.9 (16.5-18.5) | 3 |

Part of the first step is the lower worker count, which sockets alone cannot sustain.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How packets reach the owner | A BPF ring buffer for each worker, which any CPU can write | `AF_XDP` receives only from the queue that it is bound to. Steering would need a socket for each pair of worker and queue, and a fill ring that workers share |
| Where the program runs | TCX ingress, which stacks with other programs, sees GSO trains and works on every device | XDP admits one program for an interface, and on veth it copies each packet. On a real card it would save the `sk_buff`, which we could not measure |
| The worker is encrypted in the ID | AES by tables, 800 generated instructions | A map of IDs needs a system call for each ID. The kernel's crypto functions need BTF and a second, sleepable program |
| Writing the program | A 200-line assembler in Rust | Compiling Rust to BPF needs a nightly toolchain, and `aya` loads only compiled objects |
| Next hop | Ask the kernel for each destination, on another thread | A copy of the routing table misses policy rules and ECMP |
| Long replies | The socket, whose GSO trains cost a tenth for each packet | |
| On by default | No | Rules can be added after any check at startup |

## The miss: 4 times less than quinn

We reach 2.9, or 3.6 without the delivery that veth bills to both servers.

1. Fewer workers. `fast-standalone:5` took 17.2 µs on a slower host, with a p99.9 of 130 ms, and with 4 the clients could not connect.
2. Timer slack: 16.7 against 17.2 there.
3. A wait of 150 µs: 14.7 against 17.2, which would be 3.3 times less. It was saturated too, and the wait raises the delay of every lighter load.
4. No interrupt while the worker runs. A ring buffer wakes its reader through a self-interrupt, so the worker publishes its position late.
   That was in the first version, and was not timed alone. The remaining interrupts take 3.3 µs for a message at 30,000 messages a
   second for each worker. Passing the first packet after a sleep to the socket would avoid them, and was not built.

5. [Sleeps instead of wake-ups](wake-ups.md#sleeping-only-when-there-is-no-input) removed those interrupts: 13.8 against quinn's 45.4, or 3.3 times less.
   What remains is 6 µs of user time, mostly cold caches, and 4 µs of delivery.

## The miss: the router at 0.8 µs

With sockets, its threads took 4.0 µs, 3.2 with sleeps, and 2.5 with one worker that sleeps after each batch, at a median delay of 1.22 ms. In a profile,
sends have 53% of their time, `ppoll` 20% and `recvmmsg` 17%. Forwarding in the kernel runs no thread, but takes 1.2 µs, and 2.7 with the second
crossing of the virtual switch.

## The misses on a newer processor

On 32 EPYC vCPUs of family 26, `f22cd66` took 10.4 µs as `fast-standalone:4`, and quinn 35.9. This is its profile, in µs for a message:

| Term | `fast-standalone:5` | `direct:6:3` | `relay:4:8` |
|---|---|---|---|
| The node's user code | 3.4, of which 0.8 in prefetches and 0.5 in AES-GCM | 3.1 | 3.2 |
| Its system calls, without delivery | 1.8 | 5.0 | 1.4 |
| The router's threads, without delivery | | 2.2 | 7.4 |
| The receive softirq | 1.4, of which 0.5 in the ring's reserve and submit | 2.4 | about 2.4 |
| Delivery by veth and the bridge | 3.2 | 4.3 | 4.9 |

A message is 1.2 packets in and 1.54 out. Replies, ticks and downloads account for 1.51 of those (calculated), so no packets are left to save. One sleep of a thread
costs 21 to 25 µs of CPU time, with `nanosleep`, `ppoll` or a periodic `timerfd` alike, and an empty `ppoll` 0.4 µs. A worker has about 13 packets in an
iteration, and 60 between sleeps.

2.5 times less than quinn is 14.4 µs. In `direct` mode the kernel alone takes 13.5, so no change to our own code reaches that on veth.

Two patches ([A](../experiments/data-path/sleep-switches.patch), [B](../experiments/data-path/prefetch-switches.patch)) switch each change every 32 ms
[within a run](data-path.md#changes-below-the-noise). A cell has each run, with standard errors of 0.5 to 1.2 points in the node, and up to 3.4 in the router. The delay
is the thread's own estimate. **None was kept.**

| Patch, bit | Change | The thread's CPU time | Delay, µs |
|---|---|---|---|
| A 0 | Prefetch into L2 instead of L1 | +12.0%, +13.2%, +12.3% | +69 or more |
| A 1 | No `ppoll` while the ring has input | -0.6%, -1.4%, +0.5%, -0.9% | |
| A 2 | Sleep after a batch of under 4 packets | -0.6%, +1.2% | +16 |
| A 3 | Of under 8 | -0.9%, -1.6% | +40 |
| A 4 | Send after each 1,500 bytes of input | -0.2%, -1.7%, -0.6%, +0.5% | |
| A 5 | Prefetch groups of 32 | -0.3%, +0.2% | |
| B 0 | An unrolled prefetch loop | -0.4% | |
| B 10 | Prefetch three lines of the sent packets and frames | +0.8% | |
| B 11 | Prefetch the ring's records | +0.1% | |
| B 12 | Stagger the `AF_XDP` frames over the cache sets | +0.9% | |
| B 13 | Prefetch again before sending | +0.2% | |
| A, `THP=1` | Huge pages, in separate runs | -3.6%, with 8.6 kB for a connection instead of 8.3, and the first touches of 10 ms | |
| A 6 | The `direct` router sleeps after a batch of under 12 packets | -12%, -15% | +47, +79 |
| A 7 | Of under 24 | -19% | +67 |
| B 6 | After an iteration of under 50 µs | -19% | +97, and +110 in the node |
| A 8 | It sleeps half as long | +5.7%, +0.6%, +5.7% | -57, -19, -29 |
| A 9 | It keeps no headers for [resets](crash-resets.md) | -7.0% | -37 |
| A 6, 8 | The first and the fourth of those in `relay` mode | -4.4%; +3.1% | +88; -53 |

We had expected most from the unrolled loop, because the compiler makes a state machine of the present one. The time is the memory's latency, and not the
instructions. Three workers instead of four took 9.2 µs, or 3.9 times less than quinn, but with a median delay of 0.81 ms against its 0.66.

In a profile of `fast-direct`, the router's program takes 0.4 µs and its redirect 0.6.

## What we got wrong

- An empty `[fast_path]` section first meant "on". The code that saves configurations drops empty sections, so the first tests ran on sockets.
- A node took forwarded frames for an external balancer's, and its drain waited a further second. The router now sets their hop limit to 255.
- The first program accepted source addresses that the kernel refuses, such as loopback.
- A router ended its trial when the node's count of steered packets rose, which another router's frames also did. With one of two routers filtered, all its
  150 clients were lost. Heartbeats now name the source of a forwarded frame.
- The interoperability suite's first test failed on the fast path because it ran before the namespace's loopback interface was up.
- Its check that a case's last owner used the fast path then failed once, as far as the logs show: that node had restarted 200 ms earlier, and had no transmit queue yet.

## The rules in 0.2.0

| Step | How |
|---|---|
| Receive | A BPF program on the interface's ingress decrypts the connection ID. It copies the packet to a ring of the worker that issued the ID, from any receive queue |
| Send | Replies of up to 1,100 bytes leave through `AF_XDP`. Longer ones are cheaper as GSO batches on the socket |
| Next hop | From the kernel's routes, rules and neighbours, whose changes take effect within 100 ms |
| Router in `direct` mode | The program sends the frame to the node's MAC address, if that node has the fast path and is on the same Ethernet segment. No thread runs |
| Everything else | Takes the ordinary sockets: handshakes at a node, other nodes' IDs, the `katran` format, fragments, VLAN tags, a full ring, an unresolved next hop |

- It needs Linux 6.6, and `CAP_BPF`, `CAP_PERFMON`, `CAP_NET_ADMIN` and `CAP_NET_RAW`. Under systemd, add those to
  `AmbientCapabilities` and `CapabilityBoundingSet`, add `AF_XDP AF_NETLINK` to `RestrictAddressFamilies`, and set `LimitMEMLOCK=infinity`.
- The interface is the one with the service address, or else that of the default route, or else that of `site.address`.
  `fast_path.interface` names another.
- Without [replication](../docs/replication.md), a worker sends through `AF_XDP` if the interface has a free transmit queue for it (`ethtool -l`). The others use sockets, as
  a new process does until the old one has released its queues.
- `status` shows the interface and those workers as `data path`, and counts `fast_path_packets`.
- A COMMIT waits for the batch's frames to complete, as it does for a socket's queue. If the interface goes down, or the queue takes no frame for 1 s and holds none, the waiting frames are
  discarded, and replies take the sockets until it opens again. If it is removed, the member uses only sockets until its restart.
- A change of the interface's MAC address or MTU takes effect within 100 ms.
- A router drops the tunnel to a node only while that node's heartbeats report its frames of that address family in the last 0.5 s, and
  otherwise sends each packet both ways. A network that refuses forwarded frames therefore costs speed and no packet. If it starts to refuse them
  under traffic, the tunnel is back within about 1 s. A node reports up to 16 routers, or 8 with both families.
- A forwarded 1-RTT packet can overtake the client's Finished, which waits for the router's process. A node keeps only the latest such packet, so DATAGRAM frames
  that a client sends before HANDSHAKE_DONE can be lost.
- A forwarded frame has a hop limit of 255, by which a drain tells it from an external balancer's. A packet that arrives with over 247
  takes the tunnel, because a gateway with proxy ARP returns forwarded frames. So does one above the site's MTU.
- Routing rules can match the service address, its port and the protocol, but not the client's port or a mark.
- The program ends with its process, and so does the kernel's copy of the connection ID keys.

`chaos --fast-path`, `tests/audit/run-faults --fast-path` and [the interoperability suite](../tests/interop/README.md) run their cases on it.
