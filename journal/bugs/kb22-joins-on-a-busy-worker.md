# KB22: joins fail when the room's worker is behind (partly fixed)

**Found by** a model testing rooms at peak load.

**Cause.** A worker that was 10 ms behind answered no request for credit, and a join has no other target.

**Fix.** Such a worker grants credit for joins. With a simulated worker that was 0.3 to 1.1 s behind, 1 join failed in 4 runs, against 17 without the fix.

**Tests.** `room_on_a_worker_that_stays_behind_still_gets_joins` came with the fix. `joins_reach_rooms_on_a_worker_that_is_behind` shows the promise at a lighter overload, where it also holds without the fix.

**Failed attempt.** A worker that is 300 ms behind waited for a join's messages, for a quarter of the time that it had just worked. Over eight simulated seeds, failed joins went from 36 to 28 at 5 ms
for each datagram, and from 3 to 6 at 3 ms.

**Since [timeouts follow the round trip](../peer-channel.md)**, no join fails in the four seeds of `joins_succeed_on_a_worker_that_is_seconds_behind`. No other seed or real process has been tried.

At 5 ms for each datagram, two of four seeds also lose a connection. Neither was moving: one pass of the simulated worker's loop took longer than the idle timeout of 5 s.

**Cost.** Joins add load to a worker that is behind. That is not measured.
