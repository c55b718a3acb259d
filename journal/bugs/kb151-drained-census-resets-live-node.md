# KB151: with a member of f22cd66, a live node got a crash verdict

**Found by** a model testing the operator's tools, before any release had the bug.

**Symptom.** A drained and undrained node's IDs counted as ended for 10 minutes, after another node's crash. Its next drain exited with 0,
while 8 to 10 of 20 quiet clients got valid resets.

**Cause.** The census of a drained process used the messages of a crash's census, with a new optional `id_limit`. f22cd66 ignores that
field, recorded a crash of the named process, and asked the other members for its census.

**Fix.** Such a message names its subject in a new field, and leaves `processes` empty. f22cd66 then records nothing and does not answer.

**Test.** `subject::tests::census_of_a_drained_process_names_it_only_to_members_that_read_its_limit`.

**Cost.** While a node of f22cd66 is in the site, a crashed node's client with a drained node's IDs gets its idle timeout, as in that
release. One optional field of the census message.
