# KB401: an old copy of `RUNTIME_DIRECTORY` reset live connections

**Symptom.** A drained node restarted with files from before its drain, and reset 20 of 20 clients that returned with its IDs.

**Cause.** A tmpfs was taken to guarantee the latest write, but a backup tool or an image can put an earlier file there.

**Fix.** A record names its file's inode number and the time of the write. A copy has another inode, and a restore in place a later status
change time, which no program can set. Any other record counts as lost, so the resets wait for a census. That includes those of 0.1.1.

**Tests.** `generation_files::tests::copied_or_restored_record_is_ignored`.

**Cost.** Two `fstat` calls for each saved generation.
