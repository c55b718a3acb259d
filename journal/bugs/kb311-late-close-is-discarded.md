# KB311: a connection that a slow callback closed got no CONNECTION_CLOSE

**Found by** a model testing drains to an application that panics.

**Symptom.** Up to 3 of 10 clients of a panicking node got a stateless reset instead of INTERNAL_ERROR, in 2 of 3 runs.

**Cause.** The closing period of 3 PTO started at the time that the worker had read before the callback. A panic that prints a backtrace can take longer.
The worker fires timers before it sends, and the end of the period discarded the unsent frame. An application's `close` in a slow callback had the same fault.

**Fix.** The period starts again once if a frame is due at its end.

**Test.** `closing::close_is_sent_although_its_period_ends_before_the_first_transmission`.

**Cost.** Such a connection keeps its state for 3 PTO more.
