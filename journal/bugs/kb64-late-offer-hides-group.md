# A late OFFER made a running room impossible to join

- **Found by** a model testing the guards. An aborted OFFER arrived after its room had ended and the target had created the name again.
- **Cause.** The restored room took over the worker's entry for the name, and its discard removed that entry.
- **Fix.** A worker refuses a group whose name it already holds, as `duplicate`.
- **Test.** `late_offer_of_an_ended_group_leaves_its_successor_joinable`.
- **Cost.** None.
