# KB352: with a node's file, `keys` and `rollout` omitted a paused node

**Found by** a model testing the operator's tools.

**Symptom.** A node that the file did not list paused for 2.5 s. `keys activate` succeeded, and the node's 18 connections timed out after the others' reload. `rollout` patched 8 of 9 nodes, and exited with 0.

**Cause.** Only the file's addresses could be absent, and a node's file has only its seeds.

**Fix.** With a node's file, the site's silent nodes count too. An administrator's file stays the whole list, so that removing a node from it still works.

**Test.** `commands_with_the_file_of_a_node_do_not_omit_a_paused_node`.

**Cost.** With a node's file, a crashed node that never returns needs `declare-dead`, or `--skip` in a rollout.
