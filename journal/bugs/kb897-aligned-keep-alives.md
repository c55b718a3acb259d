# KB897: the keep-alives of moved clients arrive together

**Found by** `tests/audit/run-faults --load compact --duration-s 80` on `e073275b`, with `--mode relay --plan idle-target-crash --seed 8962` and `--mode direct --plan idle-owner-crash --seed 8963`.
The host took 1.2 to 1.7 of 8 cores. **Open.**

**Symptom.** One worker had 45,000 to 49,000 compact connections, and began to drain. For 3 s, echoes took up to 1.7 s, and 7 and 1 datagrams of clients that send 50 a second were dropped for overload.
No connection was lost. On `75190649`, one of three runs stalled for 992 ms, and the others stayed under 170 ms.

**Cause.** A drain of 12,000 connections had sent each client a packet within 2 s, which restarted its keep-alive timer. Those keep-alives came 45 s later, just as the large drain began.
Each restores a compact connection and replaces its IDs, so the worker sent 10,000 packets a second instead of 900. How much of the delay the drain added was not measured.
