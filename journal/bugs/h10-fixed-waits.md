# H10: tests that waited for a fixed time

**Found by** a model reading the tests.

| test | waited | now |
|---|---|---|
| The drain with an unresolved neighbor, in `direct_mode.rs` | 1.5 s for the online clients to move | The 1.5 s remain, because they are the assertion. The neighbor stays unresolved meanwhile |
| `packet_from_a_loopback_address_is_left_to_the_kernel` | 100 ms after each burst, and 200 ms at the end | Until each burst is counted. A last packet follows all others |
| `wait_until_packets_have_arrived` | 200 ms, in which the generator's threads also had to apply `set_blackhole` | `set_blackhole` returns when they have. The 200 ms remain, for the packets in flight |
| The interop suite's moved handshakes | 150 ms for the client to answer the server's flight | Until it uses the server's connection ID, and then 150 ms for the rest of its answer |
| The interop suite's resets | 5 s, which included the node's restart | 5 s from the end of the restart |

On a starved machine, two `load-keys` steps of the audit ran at once and shared one temporary file, which ended the run. They now take a lock.

**Not changed.** The `quick::` trials still assert 300 ms, because that is the promise. Run one at a time on 3 cores beside compilers, their largest stall was 56 ms.
