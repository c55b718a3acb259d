# The interoperability suite

Only quinn had talked to the transport, and no browser had tried the WebTransport layer. Nine clients in five languages
had to run the same cases, with evidence that each case really happened.

## Where the logic lives

| option | result |
|---|---|
| Each client speaks the probe protocol and judges itself | Not built: nine verifiers, any of which could pass by checking nothing |
| The stacks' example programs | Not built: they fetch files over HTTP, and cannot keep traffic going until a handoff has happened |
| A driver moves bytes, and the suite generates and verifies them | Chosen. The drivers have 74 to 300 lines, and the idle case was added later without touching one |

Browsers need no WebDriver for this: a page relays the same messages over a WebSocket. That is what made Debian's
Firefox usable, which comes without geckodriver.

## Evidence

Client APIs differ in what they reveal, and browsers reveal nothing. All nine write a key log, so tshark reads the cipher
suite, the key phase, the Retry token and the accepted ticket from the wire.

- A case that timed out left 200 MB of packets, on which tshark ran for minutes. A failed case is no longer dissected.
- tshark 4.0 called WebTransport streams malformed HTTP/3, whenever their random bytes did not parse as frames.
- tshark found no keys for quiche after a Retry, until the packets before the Retry got a file of their own.
- tshark gave a closed s2n-quic connection's last packet to the next connection on that port. Each now has its own port.
- Another site's packets reached a proxy that had been given a closed client's port. The proxy now ignores them.

## Choosing on the server

BoringSSL, Go and the browsers do not let a client choose a TLS 1.3 cipher suite, and four clients cannot start a key
update. Three configuration keys move those choices, and Retry, to the node. The first version, a list of accepted
suites, failed every handshake without AES-128-GCM, which rustls requires of a QUIC server. It became a preference.

## What the clients showed

The suite found one defect in the server, on an overloaded machine. Firefox retransmitted its Initial packets, the worker
handled them after the handshake had completed, and it started a second handshake, which tshark could not decrypt. A
worker now remembers the initial IDs of its latest 1,792 to 3,584 handshakes. The suite found these in clients:

| client | behaviour | answer |
|---|---|---|
| s2n-quic 1.91 | goes back to its old keys after a reordered packet; we had expected this release to be fixed | the server [tolerates it](bugs/kb24-client-defects.md) |
| s2n-quic with rustls | discards session tickets | the driver uses s2n-tls |
| aioquic | updates keys again before an acknowledgment, if asked | the driver waits |
| Chromium | fails to open a stream at the stream limit | the driver tries again |
| Firefox | opens two connections at once | the proxy maps each port, and the driver turns speculation off |
| both browsers | get tickets, and offer none on the next connection | the case is excluded |

## A harsher network

[stress.patch](../experiments/interop-stress/stress.patch) adds 8% loss, 3% duplication and 10% reordering to nine of the
cases, with up to 30 handoffs. Of 75 tests, 73 passed in 97 s. One failure was the defect of s2n-quic. In the other the
suite never caught a server's key update: it held the client's packets and waited, but the server needs acknowledgments
before it updates. It now reads from the snapshot whether an update is unanswered, and that test passes.

The patch stayed out of the suite, because s2n-quic's defect made it fail at random.

## The demo page

With the client on the thread that draws the chart, round trips had spikes of 8 to 29 ms. With the client in a worker the
largest was under 3 ms. The machine was also less busy in that run, so the gain of the worker alone is not known.
