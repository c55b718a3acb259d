# KB226: the survivor of a site without routers could not declare its peers dead

**Found by** a model reviewing the fix of KB71.

**Symptom.** After two of three nodes had lost power, `declare-dead` refused both, and joins of new rooms failed.

**Cause.** Each dead node made the survivor a minority for the other's declaration.

**Fix.** The node remembers a declaration that it refuses for this reason, until that process answers. It takes effect with the declaration that ends the
silent majority, as the error says.

**Test.** `cut_links::last_node_accepts_the_declarations_of_all_others_unless_one_has_answered_since`.

**Cost.** The first of those commands exits with 1.
