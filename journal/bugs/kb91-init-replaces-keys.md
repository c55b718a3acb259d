# KB91: `init --dir missing/../site` replaced a site's keys

**Found by** a model testing the operator's tools.

**Symptom.** Seven keys and certificates were replaced, and the command then exited with 1.

**Cause.** Any error of `read_dir` counted as an empty directory, and `create_dir_all` then made the path resolve.
`SiteFiles::check_no_credentials`, which guards `cluster up` and the demos, had the same mistake.

**Fix.** Both create the directory first, and fail if they cannot read it. `init` also locks it, so two at once cannot both find it empty.

**Test.** `configuration_errors::init_writes_valid_files_and_never_replaces_them`.

**Cost.** None.
