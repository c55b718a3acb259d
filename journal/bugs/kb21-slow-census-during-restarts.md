# KB21: a census took over 30 s while nodes restarted several times a second

**Found by** a run on 40 machines.

**Symptom.** The clients of a node that crashed during a rollout waited that long for their resets.

**Cause.** Two rounds needed the same processes, each round waited for drained nodes that had just been killed, and a node reported only once
its workers had applied every command.

**Fix.** A newcomer without arrivals changes no round. A round waits two ticks for a drained node, and a node waits only for the survey's own
command. [crash-resets.md](../crash-resets.md#a-census-during-a-rollout) lists every cause and change.

**Test.** `deaths::census_ends_during_a_fast_rollout`, in virtual time. With 16 real nodes in network namespaces, of which 9 a second were
drained and restarted, eight censuses ended 0.17 to 0.27 s after the crash, and every lost client was reset.

**Cost.** Not measured.
