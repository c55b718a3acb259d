# KB264: `apt install` kept the package of `f22cd66`

**Found by** a model testing the deployment files.

**Symptom.** It said that the newest version was installed, and exited with 0. `status` also showed one release for both builds.

**Cause.** Both had version 0.1.0.

**Fix.** The version is 0.1.1, which still satisfies a dependency on `0.1`.

**Test.** `upgrade::previous_release::version_differs_from_that_of_the_previous_release`.

**Cost.** A rollback with `apt` needs `--allow-downgrades`.
