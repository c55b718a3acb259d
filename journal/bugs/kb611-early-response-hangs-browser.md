# KB611: an early response to an upload never reached a browser's page

**Symptom.** Chromium posted 200 kB or more through the gateway, and nginx answered 413 after the head. The `fetch` did not end. An upload of 10 kB got its status.
The gateway's own 404, 502 and 503, and any early response of a `Handler`, took the same code path.

**Cause.** The layer ended the upload with STOP_SENDING and `H3_NO_ERROR`, as RFC 9114 §4.1 allows. Chromium reads a response only after its upload, and
seems not to end a write that is blocked when that frame arrives. The earlier tests' clients read while they write.

**Fix.** The layer reads and discards the rest of the body. A browser therefore sends all of a refused upload. The layer's own 431, and the 404 of a node without a handler, still use STOP_SENDING.

**Test.** `upload_continues_to_its_end_after_an_early_response`.
