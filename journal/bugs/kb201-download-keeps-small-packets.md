# KB201: a download that began with its connection kept packets of 1,200 bytes

**Found by** a model testing the data path, as a lead. A test with quinn reproduced it.

**Cause.** The server sent a path MTU probe only when it had no data to send and room in the congestion window. A download never has both.

**Fix.** A probe that is due goes before further data once half of the window is in flight. Smaller responses still leave first.

**Test.** `path_changes::download_that_starts_with_the_connection_raises_its_packet_size`.

**Cost.** One packet of a download waits for each probe. Not measured.
