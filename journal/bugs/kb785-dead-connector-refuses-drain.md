# KB785: one dead connector made every drain of its nodes fail (fixed)

**Symptom.** With `dynamic_connectors`, one of five connectors was killed. A drain of a node that had one of its sessions was then refused after 1 s, for all sessions, until
`resume_timeout` had closed that one. Match hosts end all the time, so a rollout would stop often.

**Cause.** The source listed the connector as a dependency, which no target could meet.

**Fix.** A connector to which the source itself has no link is no dependency. A target that cannot reach it refuses only its sessions, which then end on the source.

**Test.** `dead_connector_does_not_keep_the_other_sessions_from_moving`.
