# KB661: a source's own pause extended its next freeze to 4 s

**Symptom.** In simulator seed 5978 a source woke from a pause of 2.4 s, froze a batch whose OFFER got no answer, and aborted it only after 4 s. Three clients timed out.

**Cause.** A freeze may last as long as the site delays its clients anyway. Just after a pause, the worker's input is as late as the pause was long, although that delay is about to end.

**Fix.** Only the time for which the running worker has been behind counts. A pause counts as one load sample.

**Test.** `quic-handoff simulate --seed 5978`, which is among CI's seeds.
