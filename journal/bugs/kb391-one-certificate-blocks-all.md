# KB391: one certificate decided for all

**Symptom.** An expired second name kept a node from starting or reloading. A client without ECDSA failed although its name had an RSA certificate too.

**Fix.** An unusable entry is logged and skipped, and the expiry metric reads 0. A reload keeps its unexpired previous version, applies the
rest, and reports an entry that is new or was kept. `config check` still fails. Selection honours signature schemes.

**Tests.** `unusable_certificate_affects_no_other_at_start_or_reload`, `server_selects_a_certificate_with_a_signature_scheme_of_the_client`.
