# KB30: with a descriptor limit of 64 a connector started, and could not serve

**Found by** a model testing an earlier release. The connector opened no stream, and could not read its certificate.

**Cause.** Its reserve of 48 descriptors and its own needs left none, and nothing checked that.

**Fix.** It refuses to start, and says which limit to raise.

**Test.** `handover::process_with_too_few_descriptors_neither_starts_nor_takes_over`.

**Cost.** A connector needs a limit of about 90 with one worker, and 7 more for each further one.
