# KB274: `keys add` accepted a keyring from before a rotation

**Found by** a model testing deployment, as a lead.

**Symptom.** In a restored backup of the site's directory, `keys add` succeeded and said to copy the file to every member. Members refuse to reload such a file,
but one that restarts with it is cut off.

**Cause.** Only `activate` and `retire` asked the running site.

**Fix.** `add` waits until some member has the file's keys of both kinds, or lacks only its latest `add` and `activate` steps. The documented loop then ends before it copies anything.

**Tests.** `keys::add_refuses_a_keyring_from_before_a_rotation` and `add_accepts_a_keyring_whose_latest_steps_no_member_has_loaded`.

**Cost.** `add` after a `retire` that no member has loaded needs `--force`. It can wait for a connect timeout of 5 s if a node's machine is off.
If no node answers, or the administrator's credentials are unusable, it says so and adds the key unchecked, as a stopped site needs.
