# KB280: a report of loss ended a link's UDP towards release 8a0f9d9

**Found by** a model that reviewed the fix of KB227, which caused it. After 1.2 s of loss, a node of that release got no datagram from a new connector.

**Cause.** The report has a probe's counter. That release has one replay window, which then refused every later packet as too old.

**Fix.** A link of version 1 gets no report.

**Test.** `link::tests::link_of_version_1_gets_no_report_of_loss`.

**Cost.** None.
