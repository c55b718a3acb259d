# KB75: a fast-path router dropped the tunnel although the network refused its frames

**Found by** a model testing routing, and one testing the deployment files.

**Symptom.** With one of two routers' frames refused, half of the connections timed out. If the refusal began under traffic, all did.

**Cause.** The trial ended when the node's total of steered packets rose, which counted every router, and was never repeated.

**Fix.** A node announces the MAC addresses from which it got forwarded frames in the last 0.5 s. A router drops the tunnel only while it is
named. The first attempt announced one address for good: it passed the first case, but not a late refusal, and caused KB157 and KB161.

**Test.** `fast_path::router_keeps_the_tunnel_when_only_another_routers_frames_arrive` and
`fast_path::router_returns_to_the_tunnel_when_the_network_starts_to_drop_forwarded_frames`.

**Cost.** Two heartbeat fields. After 0.5 s without a packet for a node, its next packets go both ways until the next heartbeat. A refusal
that starts under traffic loses packets until the node's report expires.
