# KB126: one connection kept 63 MiB in receive buffers

**Found by** a model testing the transport with real clients.

**Symptom.** With 16 KiB left unread on each of 256 streams, each kept a ring of 256 KiB.

**Cause.** A ring shrank only below a sixteenth of its storage, and flow control counts its contents.

**Fix.** A ring above 4 KiB shrinks to fit below a third. Storage is thus at most three times the counted bytes, for send buffers too. A
factor of two would let a client cause a copy of the whole ring with each byte.

**Tests.** `buffer::ring::tests::storage_stays_within_three_times_the_contents`.

**Cost.** More copies while a buffer drains, which is not measured. The report's case takes 9.1 MiB.
