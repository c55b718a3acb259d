# 400 nodes and 6 million connections on separate machines

## The question

0.1.1 collapsed at this size. [The amplifiers that were found](overload-collapse.md) were removed on one machine and in the simulator, and 400 loaded nodes do not fit on one machine.
Does the site now stay stable with 6 million connections, does `rollout --max-unavailable 40` patch it without a loss, and where does its time go? Only the failed runs' own shape can answer that:
160 machines of 4 vCPUs, of which 80 run five nodes each, and 80 a router and 75,000 clients each.
