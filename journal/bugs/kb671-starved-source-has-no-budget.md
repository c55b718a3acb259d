# KB671: a starved source moves 100 to 900 connections a second

**Found by** a fleet run, in which the drains of two machines timed out after 30 s.

**Cause.** The source's own delay counted as congestion, so each move needed a token of the recovery budget. A worker that ran rarely also started only one batch each time.

**Fix.** The [slowest pace](../drain-pace.md#starved-sources) needs no token, and makes up for the time in which the worker did not run.

**Test.** `starved_source_keeps_the_slowest_pace`.
