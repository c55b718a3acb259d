# KB172: listeners were left on a target that could not reach their address family

**Found by** a model reviewing the fixes of the confirmation.

**Symptom.** Two IPv6 room members that only listened timed out, and `drain` exited with 0.

**Cause.** A target that any client had confirmed could keep two silent clients of any family without a test.

**Fix.** Only those of a family that has confirmed it, on any worker. Counting each worker's confirmations alone recalled clients of healthy targets.
Within a confirmed family, up to 1 in 8 silent clients still stay untested.

**Test.** `silent_listener_is_tested_unless_its_address_family_has_confirmed_the_target`.

**Cost.** Not measured.
