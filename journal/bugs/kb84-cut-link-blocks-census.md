# KB84: one cut link between survivors blocked a census

**Found by** a model testing routing and crashes.

**Symptom.** With the link between the two other nodes cut, none of a crashed node's clients was reset.

**Cause.** Census messages were never relayed.

**Fix.** A message for an unreachable node also goes through the member that confirms it. Such a node no longer counts as silent. The model
check already allows any delay of a report.

**Tests.** `cut_links::census_crosses_a_cut_link_between_the_only_survivors`.

**Cost.** A new field. A relay of f22cd66 ignores it, and the census then waits as before.
