# KB116: `load` refused a CA file with a byte order mark

**Found by** a model testing the operator's tools.

**Symptom.** "the CA file has no PEM certificate".

**Cause.** It read the file itself.

**Fix.** It uses `read_certificate_pem`, as the other commands do.

**Test.** `load_generator::ca_file_may_have_a_byte_order_mark`.

**Cost.** None.
