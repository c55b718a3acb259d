# A seed's host name with a further address blocked every join

- **Found by** a model testing deployment. The seed was the node's own name, which Debian maps to 127.0.1.1.
- **Cause.** Founding the directory needs a live member at every address of a name.
- **Fix.** A node finds the addresses of those names that are on its own machine, have its port and have no listener. It counts them as itself, and tells its peers when it sets up a link.
- **Rejected.** Accepting one live address for each name: a name can stand for several seeds, and two sides of a partition could then each found a directory.
- **Tests.** `seed_whose_host_name_has_another_address_of_the_node_blocks_no_room` and `seed_is_not_absent_if_a_live_node_has_it_as_an_alias`.
- **Cost.** One optional field in a link's hello. An address that is on no node's machine still blocks the founding, and the log names it.
