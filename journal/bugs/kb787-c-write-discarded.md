# KB787: `qh_write_stream` returned `QH_OK` for bytes that it discarded (fixed)

**Symptom.** A write to a stream that the client had not opened yet, such as a greeting on stream 0 at `QH_EVENT_CONNECTED`, succeeded and never arrived. So did a write after the stream's end.

**Fix.** The interface tracks each stream's open directions, and returns `QH_ERROR_ABSENT`.

**Test.** `write_that_could_not_arrive_is_refused`.
