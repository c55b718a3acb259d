# KB325: a write-only backend with a full receive buffer gets its reset only after 10 minutes (open)

**Found by** a model testing the gateway.

**Symptom.** A client sent 200 kB that its push-only backend never read, and closed. The backend had no reset after 40 s. With 20 kB it came after 10 s.

**Cause.** The rule for write-only backends (KB177) applies only once the backend's machine has all input. Until then the bytes wait for 10 minutes.

**Not fixed.** The connector cannot tell this backend from one that writes a long reply and reads the rest later. An early reset would discard
acknowledged bytes that the second one gets today. The two promises conflict, and the one about bytes has priority. The document now states the condition.

**Test.** `linger::known_issue_write_only_backend_with_a_full_receive_buffer_is_reset_late`.
