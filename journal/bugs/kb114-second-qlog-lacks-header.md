# KB114: a second `connection qlog` within 30 s had no header

**Found by** a model testing the operator's tools.

**Symptom.** The command exited with 0, and its output was no qlog file.

**Cause.** A node writes the header once for each trace, and the trace outlives the command by 30 s.

**Fix.** The command prints the header if the first records lack it, so the fix also holds with nodes of earlier releases.

**Test.** `qlog::each_of_two_traces_in_a_row_has_one_header`.

**Cost.** None.
