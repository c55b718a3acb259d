# KB177: a backend that never reads got no reset for 10 minutes

**Found by** a model that reviewed the link and the connector, before any release had the bug.

**Symptom.** A write-only backend went on writing for a client that had closed.

**Cause.** The fix of KB162 waited for it to read.

**Fix.** One that writes without reading is reset after 10 s, or 30 s for a finished stream.

**Test.** `backend_with_unread_input_is_reset_soon_only_if_it_keeps_writing`.

**Cost.** `f22cd66` reset such a backend at once. One that writes for longer than that before it reads finds its writes failing, and the
connector counts the stream as undelivered.
