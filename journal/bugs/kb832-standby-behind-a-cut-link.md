# KB832: a standby behind a cut link delays its owner repeatedly

**Found by** `simulate --replication --seed 5321` on `4c6ebf5e`, with `gateway` and with `matches`. **Open.**

**Symptom.** In a site of two nodes, the standby pauses for 1 s, and then the link between them is cut during a drain. The owner sends nothing for 110 to 180 ms, three times, and replies are up to 490 ms late. Nothing is lost.

**Probable cause.** The pause has raised the standby's timeout to its limit of 150 ms. Retransmissions through the router then let it catch up, so it becomes eligible again, and is late again.
