# KB199: `drain --limit 5` moved 45 connections

**Found by** a model testing groups.

**Symptom.** 40 clients joined a room of 5 during its copy, and all moved.

**Cause.** A group's members were counted only when the drain listed it.

**Fix.** They are counted again before the freeze. A group that no longer fits stays.

**Test.** `drain::group_that_outgrows_the_limit_before_its_freeze_stays`.

**Cost.** A drain with a limit counts its queue once for each group. Not measured.
