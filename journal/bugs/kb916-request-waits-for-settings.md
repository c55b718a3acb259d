# KB916: an HTTP/3 request waited for SETTINGS that curl never sent (fixed)

**Symptom.** 7 of 1,900 runs of curl 8.14.1 waited 30 s, and were then closed with "no open session". The backend never saw their requests.

**Cause.** Its qlog showed the request, and no control stream. That is curl's bug, but the layer held every request until the client's SETTINGS, which only a WebTransport session needs.
A lost packet with SETTINGS delayed all requests too. The first guess, a handoff before the first request, was wrong.

**Fix.** Only a request with `:protocol` waits. The last bytes of its HEADERS frame stay in the stream, so release 0.1.1 can still continue from the saved state.

**Test.** `only_the_request_of_a_session_waits_for_settings`.
