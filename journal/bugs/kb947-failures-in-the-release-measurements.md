# KB947 to KB949 (open): failures in the release's measurements

**Found by** `bench` on `75190649`. [The raw runs](../measurements-of-0.2.0.md) have the figures. None was diagnosed, and no test shows them.

| Bug | Part | What happened |
|---|---|---|
| KB947 | `failover` | With 11.9 of 32 cores stolen and a generator 309 ms late, clients stalled up to 4.3 s and 22 timed out. Another run stalled 656 ms on a quiet host, and lost none |
| KB948 | `hot-connections` | One of three runs on a quiet host lost 29 datagrams. An overloaded worker drops those of its most expensive connections, but the run does not show whose these were |
| KB949 | `steady`, `failover` | Five handshakes were refused in the set-up of each of two servers without a router, and five in the starved `failover` run |
