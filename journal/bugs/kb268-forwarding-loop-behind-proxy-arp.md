# KB268: behind proxy ARP, a fast-path router circulated every packet

**Found by** a model recording clients' requests.

**Symptom.** On a private VLAN, 210 client packets became 9.3 million frames, which kept circulating after the clients had left.

**Cause.** The node's MAC address was the gateway's, which routed the forwarded frame back by its service address. The router forwarded it
again, and reset its hop limit.

**Fix.** The router forwards no frame with a hop limit above 247. A returned one takes the tunnel.

**Test.** `fast_path::networks::frame_that_a_gateway_routes_back_to_the_router_is_not_forwarded_again`.

**Cost.** In such a network the trial never ends, so the router got twice the frames of one without the fast path. A client that starts at
255 within 7 hops takes the tunnel.
