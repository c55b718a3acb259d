# A group without members was never tried again after a refusal

- **Found by** a model testing groups. A match with a timer delayed its freeze for 7 s. The node waited for 30 s after SIGTERM, and destroyed it.
- **Cause.** A drain started a new round only while connections remained.
- **Fix.** A full drain also does so while a group remains.
- **Test.** `group_without_members_is_tried_again_in_a_later_round`.
- **Cost.** None.
