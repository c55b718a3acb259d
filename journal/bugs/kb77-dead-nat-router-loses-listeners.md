# KB77: the death of a router with its own service address lost listening clients

**Found by** a model testing routing and crashes.

**Symptom.** Behind a balancer that translates addresses, 25 to 32 of 60 clients that only listened timed out after one of two routers was
killed.

**Cause.** Replies stayed on the dead router until the client sent through another, and a listening client sends only after it receives.

**Fix.** While no reachable router has a connection's service address, each reply is also sent through one of the other routers, in turn.
The client's acknowledgment then moves the route. The silent router still gets every reply, because it may only be cut off.

**Tests.** `reply_route::tests::dead_router_is_replaced_only_by_one_with_its_service_address`.

**Cost.** Those replies are sent twice. Without such a balancer, clients get the copies from another address, and discard them. Speed is not
measured.
