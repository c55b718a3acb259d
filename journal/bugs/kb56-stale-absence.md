# A stale directory answer reported `Undelivered` for a running group

- **Found by** a model testing groups. A worker sent to a name without a group, and again a second after the group's creation. The second message failed at once.
- **Cause.** The answer "absent" failed every queued message, but did not say which query it answered. An idle worker also left such an answer queued, because `next_timeout` ignored it.
- **Fix.** "Absent" is now only a hint. The worker asks again with the number of its latest message, and the answer fails only the messages up to that number. Queued answers make the worker
  poll. A worker that gets a message for a group that it lacks asks the home, which so corrects an outdated location, as it did only for joins.
- **Test.** `late_answer_about_an_absent_group_fails_no_message_from_after_its_creation`.
- **Cost.** Two new directory messages. `Undelivered` for an absent group takes one more round trip, or the full 5 s if the name's home runs `f22cd66`, which ignores them.
