# KB121: a link that returned within `resume_timeout` closed every client

**Found by** a model following up the gateway. Outages of 4.6 to 4.96 s closed 10 of 10 clients.

**Cause.** A dial sent one SYN a second, and the timers left no time for it or for the handshake.

**Fix.** A dial starts a further socket every 100 ms (`link/connect.rs`). Node and connector wait 0.5 s longer than `resume_timeout`. An outage of 4.97 s then closed none.

**Test.** `further_attempts_start_while_the_first_has_no_answer`. The extra 0.5 s has no test in the suites, because that would assert a tight duration.

**Cost.** Clients of a dead connector, and backends of a dead node, learn it 0.5 s later.
