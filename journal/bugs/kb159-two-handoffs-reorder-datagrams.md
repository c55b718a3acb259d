# KB159: two handoffs within one round trip reordered the backend's datagrams

**Found by** a model testing clients. With the first node 40 or 60 ms from the connector, 309 to 3,094 of 200,000 datagrams were out of order.

**Cause.** Returned datagrams went to the new owner before the barrier's answer. A second handoff then needed a second barrier, which replaced the first.

**Fix.** Returned datagrams wait for the barrier too, so no second node can have any to return meanwhile.

**Test.** `datagrams_stay_in_order_across_two_handoffs_within_one_round_trip_of_the_source`.

**Cost.** A returned datagram waits up to one more round trip of the source's link, and at most 250 ms, as newer ones already did.
