# KB896: a target of idle connections reports twice their load

**Found by** `tests/audit/run-faults --mode direct --load compact --plan idle-owner-crash --duration-s 80 --seed 8963` on `e073275b`. The host took 1.2 of 8 cores. **Open.**

**Symptom.** A source at 37% load drained 48,537 mostly idle connections to one empty node of the same size. After 44,278 had moved, the drain was refused because that node was full. Nothing was lost.
The target reported 77 to 89% for 6 s, while it sent about 900 packets a second to clients and answered echoes within 40 ms. It reported a peak of 88 to 95% in each of three runs.

**Probable cause.** The work of the arrivals and their registrations counts as lasting load. That was not verified.
