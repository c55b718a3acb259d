# KB386: a path that marks every packet ECN-CE gave 1% of the link

**Symptom.** A middlebox that rewrites ECT(0) to CE held the window at two packets.

**Cause.** ECN validation accepted any count of CE marks.

**Fix.** Marking stops after 8 round trips without an unmarked packet, and slow start begins again. See [congestion-control.md](../congestion-control.md).

**Test.** `marking_stops_on_a_path_that_marks_every_packet`.
