# KB356: three gateway tests extracted the previous release into one directory at once

**Found by** a model repeating CI's tests, from the code.

**Symptom.** With starts up to 200 ms apart, three copies of the script in `build_revision` failed in 1 of 20 trials, and replaced the sources in two more.

**Cause.** The tests were wrong. The gateway's tests had their own `build_previous_release`, without a lock. One truncated `next.tar` while another compared
or extracted it.

**Fix.** Both suites call one function, which builds once. CI also runs `mixed_releases::` first, so the other tests no longer share the cores with two builds.

**Cost.** The other integration tests start after those builds.
