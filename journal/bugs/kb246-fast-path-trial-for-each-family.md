# KB246: one address family's frames ended the fast path's trial for both

**Found by** a model recording clients' requests.

**Symptom.** A dual-stack router's switch port accepted foreign IPv4 source addresses, but not foreign IPv6 ones. 12 and 13 of 20 IPv6
clients timed out, and 15 of 20 IPv4 clients in the reverse case.

**Cause.** A node named a router after a forwarded frame of either family ([KB75](kb75-fast-path-trial.md)), and the router then dropped the
tunnel for both.

**Fix.** The node names the router for each family, and the router's program has a setting for each. The first version of the test passed
without the fix, because its stream clients recovered once the other family had left. It now counts datagrams.

**Test.** `fast_path::router_keeps_the_tunnel_for_ipv6_when_only_ipv4_frames_arrive` and its reverse.

**Cost.** Three more instructions for each forwarded frame, not measured. A node names 8 dual-stack routers instead of 16. Further ones send
each packet both ways.

**A second case.** Short frames also ended the trial for a link that dropped long ones, which stalled clients for 440 ms after a drain. Packets above
`site.mtu` or the measured MTU now take the tunnel: `fast_path::networks::packet_above_the_site_mtu_takes_the_tunnel`.
