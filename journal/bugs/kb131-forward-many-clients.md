# KB131: `forward` reset a third of 3,000 local clients

**Found by** a model testing the gateway. About 1,000 got "no connection within 15s".

**Cause.** Each client tried each full connection with a timeout of zero, which waits for a timer tick, while it held the lock.

**Fix.** The attempt is polled once. All 3,000 were served within the 3 s in which they connected.

**Test.** `forward::thousands_of_local_clients_connect_at_once`.

**Cost.** None known.
