# Two regressions of the gateway's fixes for closed clients

**Found by** a model that reviewed the link and the connector. Neither was released.

| regression | cause | fix | test |
|---|---|---|---|
| After a connector's rollback to `f22cd66`, no close reached the backend | The links stayed, so nodes still waited for the echo of `Closing` | The old process withdraws `SupportsClosing` before it hands over to that release | `mixed_releases::connector_upgrades_from_and_back_to_the_previous_release_with_full_buffers` |
| A backend that never reads got no reset for 10 minutes | The fix of KB162 waited for it to read | One that writes without reading is reset after 10 s, or 30 s for a finished stream | `backend_with_unread_input_is_reset_soon_only_if_it_keeps_writing` |

**Cost.** `f22cd66` reset such a backend at once. One that writes for longer than that before it reads finds its writes failing, and the connector counts the stream as undelivered.
