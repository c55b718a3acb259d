# KB189: a backend that resumed reading after 10 s was reset as write-only

**Found by** a model testing clients. After a pause of 12 s, 290 of 600 closed streams were reset while the backend read them.

**Cause.** The fix of KB177 reset a backend at any output that came 10 s after its last read, and since KB182 the count of unread bytes could be stale.

**Fix.** The 10 s, or 30 s for a finished stream, start at the first output after the last read. The reset needs further output after that time, and then a
newer query that still shows no read.

**Test.** `linger::backend_that_resumes_after_pauses_is_not_taken_for_write_only`.

**Cost.** A write-only backend gets its reset later by the time until its first write, and by one query interval.
