# KB193: a close overtook the datagrams that took the link's TCP connection

**Found by** a model testing clients. With the link's UDP blocked, the backend got 56 to 80 of the last 240 datagrams.

**Cause.** A flush queued its reliable frames before the datagrams that UDP could not carry.

**Fix.** It queues those datagrams first, in both directions.

**Test.** `link::tests::datagrams_that_take_tcp_precede_the_close_of_their_session`.

**Cost.** None known.
