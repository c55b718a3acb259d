# Takeovers on separate machines

## The question

Do connections survive a machine's real loss of power, a pause and an isolation, and do hosts that steal CPU time for tens of milliseconds start takeovers by themselves?
One machine has neither a real network nor independent pauses. The site has six machines with one node and 15,000 connections each, and four with a router and a generator each.
