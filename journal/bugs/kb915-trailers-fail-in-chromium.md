# KB915: a proxied response with trailers failed in Chromium (fixed)

**Symptom.** Chromium 156 failed every `fetch` of a streamed response that ended with a trailer. aioquic failed to decode a response whose only trailer was `Connection`.

**Cause.** Chromium fails a response if its trailers and its FIN arrive together, after it has read the body. It does so against an aioquic server too. The gateway passed trailers to every client.
It also passed `Content-Length` as a trailer, and sent an empty section if it had removed every field, which lsqpack refuses.

**Fix.** Only a request with `TE: trailers` gets trailers, as [RFC 9110 §6.5.1](https://www.rfc-editor.org/rfc/rfc9110#section-6.5.1) permits. Fields of the framing, and an empty section, are omitted.
The same page then read 22 of 22 such responses across drains.

**Test.** `trailers_reach_only_a_client_that_accepts_them_and_have_no_framing_fields`.
