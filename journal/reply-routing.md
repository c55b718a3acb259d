# Replies behind NAT, and checks of the site's links

## Problem

A node in `relay` mode spread its replies over all routers. Behind a DNAT rule, only the router that received a flow has a
translation for its replies, so with two routers half of the clients never finished a handshake. Routers with different service
addresses failed in the same way. A network that dropped datagrams of `site.mtu` passed the small heartbeats, so the site looked
healthy and lost every full tunnel datagram.

## How a node learns the router

| Option | Result |
|---|---|
| The tunnel datagram's source address | Needs no new field, but it is not authenticated, NAT changes it, and a forwarded packet has lost it |
| The router's incarnation | Changes at a restart, while the NAT's state does not |
| The service address alone | Two routers behind one address may each have a stateful firewall |
| **A 32-bit hash of the service address and a 16-bit hash of the site address, in each client record** | Chosen. A target that has never heard the dead router can still find another with its address. It costs 6 bytes, so a client packet fits one datagram up to 1,400 bytes, not 1,406 |

A relayed record omits the field, because a relay of the previous release would pass it on as payload. The snapshot carries it, since
a target often sends before the client does. Only an authentic packet with a new highest number changes the route. Otherwise one
replayed packet to another router's address would divert the replies.

**What we got wrong.** The check that a node reaches a router with the connection's address was first in the code that restores a
snapshot. A source also runs that code when a target releases a batch, and a source that was cut off from its routers then refused
its own connections. The simulator found it within minutes. The check now runs only before READY.

## `aws-nlb`

AWS's guide to the Network Load Balancer says that it keeps state for each UDP flow and target, and that an instance establishes the
return path by responding to a request. We found nothing that lets a target send first, as the target of a handoff does. The format
was removed. A keyring cannot migrate while it runs, because short headers do not say whether an ID has 20 bytes or 17, so a stored
keyring gets an error with the steps.

## MTU

| Option | Result |
|---|---|
| Pad every heartbeat | The link then looks dead, which names nothing and corrects nothing |
| Rely on ICMP | The faulty networks are those that send none |
| Binary search | Exact, but takes several timeouts of 100 ms |
| **One probe of `site.mtu`, then all common sizes at once** | Chosen: a result after 5 ticks, at most 60 bytes short for links under 1,500 |

One limit serves all of a member's links, because the sender packs for all destinations at one length.

## Descriptors

Lowering the soft limit and raising it around each `accept` would keep a reserve that no application can take, but a library should
not change its process's limits, and it fails when an operator lowers the hard limit. The process holds 48 open files instead, and
closes one when a link needs a descriptor.

## The router in 0.2.0

`quic-handoff router --config FILE` needs only the member table, so it can be killed at any time. It discards client
datagrams longer than 2,048 bytes. Several routers on one machine can share a service address.

In `relay` mode a node replies through the router on which the client's latest authentic packet arrived, so routers can be behind NAT or a stateful
firewall, and can have different service addresses. If that router stops, the node uses another with the same address, or else tries all others in turn.
A silent client also gets PINGs through other routers. So a client that only listens survives when a balancer moves its flow.
While replies wait over 20 ms in a router, its connections send less often, at least every 150 ms.

While a router's socket overflows, each worker passes 20,000 datagrams a second without an ID of the site, and one more for 8 with one.

| Signal | Effect |
|---|---|
| SIGHUP | Reloads the keyring. On an error the old keys stay in use |
| SIGTERM, SIGINT | [Drains](../docs/drains.md#routers) it. It forwards while [a balancer still uses it](../docs/operations.md#other-supervisors-and-balancers), and otherwise exits within 2 s |
| SIGKILL | Nodes reply through another router with its service address within 300 ms |
