# Regressions of the gateway's fixes for closed clients

**Found by** a model that reviewed the link and the connector. None was released.

| regression | cause | fix | test |
|---|---|---|---|
| After a connector's rollback to `f22cd66`, no close reached the backend | The links stayed, so nodes still waited for the echo of `Closing` | The old process withdraws `SupportsClosing` before it hands over to that release | `mixed_releases::connector_upgrades_from_and_back_to_the_previous_release_with_full_buffers` |
| A backend that never reads got no reset for 10 minutes | The fix of KB162 waited for it to read | One that writes without reading is reset after 10 s, or 30 s for a finished stream | `backend_with_unread_input_is_reset_soon_only_if_it_keeps_writing` |
| 8,000 lingering sockets took 90% of a worker | Each was queried through netlink every 100 ms | At most 256 are, in turn, and none once it has been read | `many_lingering_sockets_are_queried_in_turn_at_a_bounded_rate` |

They are KB176, KB177 and KB182.

**Cost.** `f22cd66` reset such a backend at once. One that writes for longer than that before it reads finds its writes failing, and the connector counts the stream as undelivered.
