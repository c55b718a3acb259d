# KB316: an upgrade dismissed the old process although another program had the new `metrics_address`

**Found by** a model testing the operator's tools.

**Symptom.** The new `metrics_address` had the old port and another IP address, where another program listened. The interim node then served without
health checks until the file was corrected. With an old process of `f22cd66`, any taken port did that.

**Cause.** Nodes and routers took an address in use for the old process's if only the port was the same, or unknown.

**Fix.** The takeover reads the kernel's list of listeners. The one that conflicts must have the old process's address, which a router now adds to its greeting.
If the old release does not report that, the listener must answer HTTP as this program does.

**Tests.** The two for `metrics_address` in `upgrade::taken_resources`.

**Closed.** What remained concerned only releases before 0.1.1, which are no longer supported. The code and the tests for them are deleted.

**Cost.** A refusal can take 2 s. Earlier releases ignore the longer greeting.
