# KB205: a node with a retired site key was ready

**Found by** a model testing the operator's commands.

**Symptom.** Behind ECMP, about a third of the other nodes' connections timed out after a node started with its keyring from before a rotation.

**Cause.** It could read no heartbeat, so it formed a site of its own, and dropped the packets that it should have passed on.

**Fix.** A member answers an unreadable datagram with a discovery message. A starting node whose unreadable seeds outnumber the members that it hears takes no
traffic, fails `/ready` and logs why. It does not exit, because those datagrams are not authenticated. Seeds of earlier releases send such datagrams only to an
address that they have heard in the last hour, or that is one of their own seeds.

**Test.** `unfit_nodes::node_with_a_retired_site_key_takes_no_traffic_until_it_has_the_current_one`.

**Cost.** A member answers up to 80 unreadable datagrams a second. If the only two members start together with different site keys, both can be withheld for 3 s.
