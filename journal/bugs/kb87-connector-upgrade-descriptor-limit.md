# KB87: a connector's upgrade could end both processes

**Found by** a model following up the gateway. With a descriptor limit a little below the old process's use, all 200 backend connections ended.

**Cause.** The new process took the token, and then failed to start its servers.

**Fix.** Before it takes the token, it checks that its limit covers the sockets, the links and its own needs. A server that fails to start afterwards, as
for lack of threads, is tried again for 5 s, and no longer ends the process. That second part has no test.

**Test.** `handover::process_with_too_few_descriptors_neither_starts_nor_takes_over`.

**Cost.** None known.
