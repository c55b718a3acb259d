# A group without members was lost by a short outage at its COMMIT

- **Found by** a model testing groups. A match with a timer and no member was drained, and its target was cut off for 1.5 s at the COMMIT. The match was gone, and `drain` exited with 0.
- **Cause.** A source waits for the outcome for its connections' longest idle timeout. A group without members had a fixed 1 s, on the source and on the target.
- **Fix.** A group with a timer outlives its members, so both sides wait for the full 20 s. The wait ends earlier when the target is proven dead.
- **Test.** `group_without_members_survives_an_outage_at_its_commit`, with outages of 1.5 and 15 s.
- **Cost.** A drain whose target dies with such a group in doubt takes up to 20 s, as with a connection.
