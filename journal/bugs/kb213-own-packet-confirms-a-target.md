# KB213: a late acknowledgment of the source's own packet confirmed a failed target

**Found by** a model running simulator seed 65070, after a change of timing.

**Symptom.** A target whose replies were dropped had failed, and got another attempt. Both clients were silent in it, the drain ended safe to stop, and one client timed out.

**Cause.** A returned client counted as late, and so confirmed the target, if it acknowledged any earlier owner's full-size packet. That was the source's own, from the client's previous test.

**Fix.** Until another client has confirmed the target, a returned client must also have acknowledged that target's last packet.

**Test.** `recalls::returned_client_confirms_a_target_only_if_it_has_that_targets_last_packet`.

**Cost.** On an unconfirmed target, a slow client that lost the last packet counts as a failure. A target fails only after several.
