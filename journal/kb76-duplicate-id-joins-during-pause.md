# KB76: a duplicate server ID joined during a pause, and stayed

**Found by** a model following up other testers' leads.

**Symptom.** A copy of node 1 started while node 1 was paused for 1.5 s. Both stayed ready, and 33 to 59 connections timed out.

**Cause.** The server ID was checked only while joining, and a silent holder counted as gone.

**Fix.** A joining node learns of silent processes. If one has its ID, it takes no traffic for 5 s, or until that process is declared dead.
Whenever two joined processes with one ID hear each other, the younger announces its own death and exits, so its clients are reset. After a
pause of over 5 s, the duplicate's own connections are therefore lost. Waiting for ever would keep the replacement of a dead machine out of
service until an operator acts.

**Tests.** `unfit_nodes::duplicate_of_a_paused_node_takes_no_traffic_and_gives_up_when_that_returns`.
`known_issue_duplicate_takes_traffic_during_a_pause_of_over_5_seconds` shows what remains.

**Cost.** A node that returns from a crash at another address is ready 5 s later. Announcements have a new flag; earlier releases see such a
node as cordoned.
