# KB124: datagrams hid a path MTU black hole

**Found by** a model testing the transport with real clients.

**Symptom.** After the MTU fell to 1,420 bytes, 2 to 4 of 10 stream responses were missing for over 20 s, beside datagrams of 1,200 bytes.

**Cause.** The ACK of any packet over 1,200 bytes cleared the count of suspicious losses, also if it was smaller than the lost ones.

**Fix.** Only a packet at least as large as the suspected size clears the count.

**Tests.** `path_changes::datagrams_that_still_fit_do_not_hide_a_lower_path_mtu`.

**Cost.** Three losses of large packets among only smaller ones now lower the MTU until the next probe. The suspected size does not move in
a handoff; the next loss sets it again.
