# KB135: the close capsule was lost with a full window, or in an outage

**Found by** two models, testing the transport and the guards.

**Symptom.** Chromium reported "Connection lost" instead of the close code if it had left six downloads unread. An outage of 150 ms lost the
capsule too.

**Cause.** The connection closed 200 ms and three round trips after `close`, whether or not the capsule had left.

**Fix.** That delay now starts when the client has acknowledged the CONNECT stream's end, for which the worker waits up to 5 s. If flow
control blocks the capsule, the layer ends the session's streams. Resetting them was not enough: Chromium returns their credit only after
STOP_SENDING too.

**Tests.** `session_end::close_capsule_arrives_after_an_outage`. The full window was checked in Chromium, and has no test in the suites.

**Cost.** A closed session whose client is silent delays a drain by up to 5 s, and does not delay its group.
