# KB917: the C interface accepted two mistakes with WebTransport (fixed)

| Mistake | Effect | Fix | Test |
|---|---|---|---|
| `allowed_origins` has commas, a path or no scheme | The node started, and those pages got status 403 | `qh_start_node` applies the gateway's check | `node_does_not_start_with_an_origin_that_no_browser_sends` |
| `qh_reset_stream` names stream 0, as for a native client, or a control stream | It reset a stream of HTTP/3, which ends the session or the connection | The WebTransport layer ignores that, for Rust applications too | `reset_does_not_reach_the_streams_of_http3` |
