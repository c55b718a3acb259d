# KB328: the text of a refused drain omitted its losses

**Found by** a model reading the operator's tools.

**Symptom.** A drain that lost its first batch and was then refused printed only the reason. Its JSON had the count.

**Cause.** The short form applied whenever no connection had moved.

**Fix.** It applies only if none was lost or closed either.

**Test.** `drain::tests::refusal_names_the_connections_that_its_first_batch_lost`.

**Cost.** None.
