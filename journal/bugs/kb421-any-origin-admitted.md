# KB421: the WebTransport library admitted the pages of any origin

**Symptom.** `probe`, `rooms` and every application that did not check `origin` answered 200 to any site's page.

**Cause.** Only the gateway made the check that the WebTransport draft requires of a server.

**Fix.** The layer answers 403 before the application sees the session. By default it admits `https` pages of the request's own host name, on any port, since
the page and the UDP service rarely share one. It also admits loopback and file pages, which no remote site can serve. `null` is refused, because any
sandboxed frame sends it.

**Test.** `requests::foreign_origin_needs_to_be_allowed`.
