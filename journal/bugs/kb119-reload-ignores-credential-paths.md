# KB119: a reload of `[credentials]` did not reach the gateway's links

**Found by** a model testing the gateway. After new file names and a reload, the next link failure closed 10 of 10 clients with 0x4704.

**Cause.** The gateway copied the paths at its start. It also logged only the first cause of a link's failure, which hid the missing file.

**Fix.** Each reload takes the paths from the node's file, and checks them. Each different cause is logged once.

**Test.** `links::new_link_uses_the_credentials_of_the_latest_reload`.

**Cost.** `GatewayFactory::new` also takes the path of the file.
