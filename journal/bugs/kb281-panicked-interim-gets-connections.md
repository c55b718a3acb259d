# KB281: an interim node that had already panicked still got every connection

**Found by** a model reviewing the fix of [KB253](kb253-upgrade-to-a-panicking-build.md), which caused it.

**Symptom.** A build that panicked in `poll` from its start, and in `handle_event`, closed 40 of 40 connections. Before that fix it got
none.

**Cause.** The interim node no longer stopped by itself, and the takeover read its panic only once the old node was empty.

**Fix.** It also reads it before the interim node leaves standby, and during the handover, which it then cancels.

**Test.** `embedded::callbacks::build_that_panics_at_its_start_gets_no_connection`.

**Cost.** None.
