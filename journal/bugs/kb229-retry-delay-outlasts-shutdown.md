# KB229: the delay after a slow `save` outlasted a shutdown

**Found by** a model reading the fix of KB60.

**Symptom.** In the ownership crate's test network, a connection whose `save` had been slow three times was refused for 30 s, although it had become fast.
A shutdown in that time closes it.

**Cause.** The delays of 8 s and 30 s ignored the drain's deadline.

**Fix.** Once the drain asks for the targets' reserve, in the last 5 s before it closes connections, each delay is 1 s.

**Test.** `copies::connection_whose_save_has_become_fast_moves_before_the_drain_would_close_it`.

**Cost.** A `save` that is still slow stalls its worker up to once a second during those 5 s.
