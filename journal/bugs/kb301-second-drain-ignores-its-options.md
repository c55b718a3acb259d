# KB301: a second `drain` ignored its options without a word

**Found by** a model testing the operator's tools.

**Symptom.** After an interrupted `drain --target 22 --on-timeout close`, the corrected `drain --target 2 --on-timeout keep` closed all 56
connections, and exited with 0.

**Cause.** A second drain joins the first, whose options stay.

**Fix.** The progress of a running drain has its options. `drain`, its dry run and `rollout` fail if they are given other values, and name
`undrain`.

**Test.** `drain_controls::second_command_cannot_join_a_drain_with_other_options`.

**Cost.** A script that joins a drain with other options now gets status 1. A node of an earlier release reports no options, and is joined
as before.
