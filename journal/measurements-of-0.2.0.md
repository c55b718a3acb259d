# The measurements of 0.2.0

[The performance page](../docs/performance.md) used to mix figures of many builds. It now has those of `75190649` alone. This entry has every run behind it, and the figures that it replaced.

[`record_figures.py`](../experiments/release-figures/record_figures.py) has each run's options, and printed the lines below. A line lists each figure's runs in order, each with a seed of its own.
Times are in ms, CPU times in µs, and `steal` in cores. `whole_steal` includes the set-up. `lost` is lost connections / connections with a wrong byte / lost datagrams.
`stayed` is the largest stall of a connection that kept its node, and `old` is `0e361c63`. No run was discarded. The time ran out before some parts had three.

## The first machine

32 vCPUs of an AMD EPYC of family 25, model 1, with Linux 6.18. The second round of hard cases met up to 12 stolen cores. Several reference runs without a drain stalled for longer than any drain,
with little reported steal but a late generator. The cause was not found, and these runs cannot resolve the target of 2 and 5 ms.

```text
old drain: safe_to_stop 773 918 1037 716; freeze 2.2 2.6 2.2 6.3; stall_p999 11.3 10.8 62.5 11.1; stall 11.4 13.9 67.1 11.5; impaired 362 668 423 401; lag 5.2 9.6 35.4 10.1; steal 0.03 0.08 0.01 0.01; lost 0/0/0 0/0/0 0/0/0 0/0/0; pooled_p999 57.6
drain: safe_to_stop 605 623 582 678; freeze 4.0 3.1 2.7 3.5; stall_p999 19.5 8.0 7.7 10.8; stall 21.4 9.7 9.8 11.6; impaired 412 518 348 401; lag 10.9 4.7 8.6 5.3; steal 0.05 0.02 0.00 0.08; lost 0/0/0 0/0/0 0/0/0 0/0/0; pooled_p999 18.8
old no-drain: stall_p999 21.4 350 7.4 17.7; stall 22.6 351 8.0 20.2; impaired 412 915 453 446; lag 11.7 44.2 6.9 11.1; steal 0.04 0.03 0.01 0.15; lost 0/0/0 0/0/0 0/0/0 0/0/0; pooled_p999 344
no-drain: stall_p999 72.2 147 30.0 9.3; stall 78.7 157 32.7 13.4; impaired 427 729 401 422; lag 29.1 58.8 17.6 6.2; steal 0.14 0.05 0.50 0.02; lost 0/0/0 0/0/0 0/0/0 0/0/0; pooled_p999 136
old handoff-cpu: whole_steal 0.00 0.00 0.01; cpu 99.3 103 121
handoff-cpu: whole_steal 0.00 0.00 0.01; cpu 96.7 98.0 133
demo: connections 15155 15154 15156; safe_to_stop 666 662 877; freeze 7.0 2.8 9.7; stall_p999 21.1 13.9 54.0; stall 22.7 14.0 56.1; impaired 411 411 411; lag 11.1 3.9 27.0; steal 0.21 0.02 1.44; lost 0/0/0 0/0/0 0/0/0; pooled_p999 49.2
demo-crash: connections 15130 15132 13328; protected 974 1259 1579; stall_p50 80.4 89.6 89.1; stall_p999 198 239 207; stall 199 259 209; stayed 52.8 151 109; impaired 468 468 491; lag 8.7 30.9 17.1; steal 0.00 0.11 1.98; lost 0/0/17977 0/0/18224 0/0/16764; pooled_p999 222
saturated-source: control_utilization 94.1 96.5 95.7; control_stall 55.9 52.4 52.1; stall 82.8 89.3 70.1; lag 9.7 2.3 6.7; safe_to_stop 3385 3421 3093; freeze 14.3 8.0 10.6; steal 0.02 0.04 0.07; lost 0/0/0 0/0/0 0/0/0
bulk-downloads: control_utilization 99.0 98.9 99.1; control_stall 10.7 8.7 12.6; stall 12.2 24.8 16.2; lag 8.2 9.0 21.7; safe_to_stop 1782 2213 1678; freeze 12.3 14.4 9.0; steal 0.00 0.51 0.65; lost 0/0/0 0/0/0 0/0/0
hot-connections: control_utilization 81.0 87.2 87.0; control_stall 6.8 4.8 3.7; stall 7.3 5.7 4.8; lag 0.76 0.67 3.2; safe_to_stop 768 590 563; freeze 3.6 3.9 1.77; steal 0.00 0.00 0.01; lost 0/0/0 0/0/29 0/0/0
overload: control_utilization 72.2 72.1 73.0; control_stall 4.7 4.3 2.3; stall 335 292 124; lag 5.5 3.1 1.47; recovery 0.00 20.0 0.00; steal 0.00 0.05 0.01; lost 0/0/0 0/0/0 0/0/0
handshake-storm: control_utilization 78.3 83.1; control_stall 5.8 9.1; stall 16.9 247; lag 7.2 14.2; connected 5007 9637; failed_handshakes 0 0; steal 0.01 0.59; lost 0/0/0 0/0/0
room-join-storm: stall 58.6 167; lag 4.7 8.8; connected 824 1245; failed_handshakes 0 0; steal 0.01 2.5; lost 0/0/0 0/0/0
rack-evacuation: control_utilization 11.5 14.2; control_stall 5.4 8.5; stall 26.1 87.3; lag 3.2 50.9; safe_to_stop 4516 6804; freeze 25.6 54.8; moves_per_connection 1.00 1.00; steal 0.00 8.9; lost 0/0/0 0/0/0
many-idle: control_utilization 22.1 23.6; control_stall 1.46 3.6; stall 7.0 20.4; lag 9.5 14.1; safe_to_stop 1954 2614; freeze 4.0 15.0; handoff_cpu 44.6 54.6; steal 0.01 1.96; lost 0/0/0 0/0/0
million-idle: control_utilization 51.8; control_stall 2.9; stall 31.8; lag 2.5; safe_to_stop 8758; freeze 13.6; handoff_cpu 38.6; steal 0.00; lost 0/0/0
failover: protected 1260 5544; stall_p50 85.0 758; stall_p999 214 3424; stall 250 4335; stayed 66.8 1503; impaired 420; lag 7.7 309; steal 0.04 11.9; lost 0/0/19327 27/0/101825; the second run failed: 22 timed out, 5 handshakes refused
kill-standby: protected 1187 3836; stall_p50 3.1 209; stall_p999 99.3 721; stall 117 829; stayed 31.1 473; impaired 373 1035; lag 3.1 181; steal 0.01 10.8; lost 0/0/0 0/0/70
reconnect: whole_steal 5.8; stall_p50 729; stall 1313; lag 827; lost 0/0/0
reference off: 14.9 us/message, 9.2 KiB/connection, delay p50 1.151 p99 2.111 p99.9 3.583 ms, lag p99.9 1.711 ms, 0 lost
reference on: 17.1 us/message, 23.1 KiB/connection, delay p50 1.655 p99 3.343 p99.9 5.631 ms, lag p99.9 2.447 ms, 0 lost
reference off: 11.7 us/message, 11.7 KiB/connection, delay p50 8.831 p99 56.575 p99.9 84.991 ms, lag p99.9 42.495 ms, 0 lost
reference on: 16.4 us/message, 25.7 KiB/connection, delay p50 6.143 p99 35.327 p99.9 49.919 ms, lag p99.9 23.807 ms, 0 lost
```

## The second machine

It is of the same type. The three `paths` runs (goodput in percent / queueing delay) ran at the same time on 8 cores. The other 24 compiled, and then ran the HTTP/3 comparison
and both interface scripts at once, on 8 cores each. The `failover` run stalled 656 ms on a quiet host, and the cause was not looked for.

```text
steady: whole_steal 0.34 0.01 0.00; in the first run, standalone and fast-standalone each refused 5 handshakes
steady quinn-ack-frequency:14: cpu 49.2 45.9 43.1; kB 53.3 52.9 51.2; p50 7.6 0.81 0.71; p999 709 32.8 3.7; lag 26.9 3.8 2.5; lost 0/0/1128 0/0/961 1/0/0
steady relay:4:8: cpu 31.1 31.4 28.9; router 17.6 18.2 17.0; kB 8.2 8.5 8.1; p50 1.33 1.18 1.06; p999 2.9 45.6 3.6; lag 2.0 32.7 7.3; lost 0/0/0 0/0/0 0/0/0
steady direct:7:3: cpu 26.3 25.7 23.0; router 3.2 3.9 3.5; kB 8.6 8.3 8.6; p50 1.03 0.95 0.85; p999 5.9 5.3 2.9; lag 4.0 2.6 1.02; lost 0/0/0 0/0/0 0/0/0
steady standalone:7: cpu 22.9 21.9 20.1; kB 8.8 8.2 8.0; p50 1.18 0.84 0.75; p999 47.1 18.3 8.1; lag 26.9 1.85 3.7; lost 5/0/0 0/0/0 0/0/0
steady fast-direct:6:2: cpu 19.1 18.6 17.3; router 0.02 0.03 0.03; kB 8.5 7.8 7.7; p50 0.78 0.73 0.69; p999 12.1 1.76 1.71; lag 3.3 4.5 2.2; lost 0/0/0 0/0/0 0/0/0
steady fast-standalone:5: cpu 15.4 14.6 14.1; kB 8.6 8.3 8.2; p50 0.83 0.78 0.73; p999 30.7 6.9 6.4; lag 1.37 1.08 1.60; lost 5/0/0 0/0/0 0/0/0
handshakes: whole_steal 0.00 0.00
handshakes quinn:1: rate 2668 3015; mbit_s 5324 5289; cores 1.01 1.01
handshakes relay:1:2: rate 5980 6328; mbit_s 5713 5060; cores 1.77 1.62
handshakes direct:1:1: rate 5383 5780; mbit_s 6603 6244; cores 1.27 1.28
handshakes standalone:1: rate 4781 5877; mbit_s 6771 6774; cores 0.99 1.01
room-2000 drain: safe_to_stop 615 619; freeze 19.5 22.0; stall_p999 18.4 48.9; stall 18.4 48.9; lag 1.75 1.90; steal 0.01 0.00; lost 0/0/0 0/0/0
room-2000 no-drain: stall_p999 26.6 22.0; stall 26.7 22.0; lag 2.7 3.3; steal 0.01 0.00; lost 0/0/0 0/0/0
peak: safe_to_stop 1258; freeze 3.5; stall_p999 32.0; stall 32.2; impaired 386; lag 7.6; steal 0.05; lost 0/0/0; capacity 6562 connections
peak-no-drain: stall_p999 6.9; stall 7.4; lag 6.5; steal 0.02; lost 0/0/0
full-site: refused 501 503, with 0 moved; stall_p999 7.5 37.4; stall 7.5 38.4; impaired 296 366; lag 5.2 4.7; steal 0.07 0.01; lost 0/0/0 0/0/0
gateway in-node: node 11.2; p50 1.03; stall_p999 7.6; stall 8.4; impaired 363; lag 7.0; steal 0.20; lost 0/0/0
gateway no-drain: node 11.8; connector 18.6; p50 15.6; stall_p999 112; stall 116; impaired 354; lag 31.4; steal 0.63; lost 0/0/0
gateway drain: safe_to_stop 2098; freeze 15.9; stall_p999 222; stall 229; impaired 450; lag 40.1; steal 0.87; lost 0/0/0
failover: protected 1676; stall_p50 130; stall_p999 639; stall 656; stayed 152; impaired 966; lag 12.7; steal 0.04; lost 0/0/39992
kill-standby: protected 1424; stall_p50 3.7; stall_p999 101; stall 130; stayed 32.9; impaired 373; lag 3.2; steal 0.02; lost 0/0/0
reference off: 14.9 us/message, 9.6 KiB/connection, delay p50 1.919 p99 15.999 p99.9 25.343 ms, lag p99.9 14.655 ms, 0 lost
reference on: 17.8 us/message, 22.7 KiB/connection, delay p50 1.943 p99 17.407 p99.9 26.111 ms, lag p99.9 13.375 ms, 0 lost
reconnect: whole_steal 0.43 0.72; stall_p50 424 414; stall 682 632; lag 230 230; lost 0/0/0 0/0/0
open-handshakes: safe_to_stop 688; freeze 4.0; stall_p999 15.7; stall 21.6; impaired 363; lag 4.2; steal 0.18; lost 0/0/0
open-handshakes-no-drain: stall_p999 4.0; stall 4.9; impaired 361; lag 1.80; steal 0.07; lost 0/0/0
distant-peers: safe_to_stop 1638; freeze 79.4; stall_p999 70.1; stall 71.9; impaired 463; lag 10.1; steal 0.74; lost 0/0/0
single-peer: safe_to_stop 694; freeze 9.0; stall_p999 17.7; stall 20.8; impaired 361; lag 5.1; steal 0.69; lost 0/0/0
crash: whole_steal 0.09; told 893; served 1751; stall 45.3; lag 3.1; lost 0/0/0
no-crash: stall 7.3; lag 6.5; lost 0/0/0
rooms drain: safe_to_stop 572; freeze 22.4; stall_p999 36.4; stall 36.9; lag 6.1; steal 0.09; lost 0/0/0
rooms no-drain: stall_p999 9.7; stall 11.1; lag 7.3; steal 0.05; lost 0/0/0
downloads: safe_to_stop 1059; freeze 10.8; stall_p999 8.1; stall 9.3; impaired 234; lag 1.34; steal 0.01; lost 0/0/0
downloads-no-drain: stall_p999 7.7; stall 7.8; impaired 214; lag 1.52; steal 0.00; lost 0/0/0
upgrade upgraded: stall 239; lag 36.9; lost 0/0/0; whole_steal 0.05
upgrade undisturbed: stall 185; lag 53.7; lost 0/0/0
room-join-storm: stall 36.4; lag 2.2; connected 843; failed_handshakes 0; steal 0.01; lost 0/0/0
handshake-storm: control_utilization 82.8; control_stall 4.1; stall 102; lag 6.7; connected 8339; failed_handshakes 0; steal 0.00; lost 0/0/0
rack-evacuation: control_utilization 12.0; control_stall 4.0; stall 24.2; lag 3.4; safe_to_stop 4813; freeze 24.6; moves_per_connection 1.00; steal 0.02; lost 0/0/0
many-idle: control_utilization 26.9; control_stall 18.5; stall 7.5; lag 10.6; safe_to_stop 2036; freeze 4.4; handoff_cpu 45.9; steal 0.01; lost 0/0/0
paths: whole_steal 0.02 0.02 0.02
paths 30 Mbit/s, 40 ms: BBR 95/1 95/0 95/0; CUBIC 96/35 96/34 96/27; quinn 96/28 96/28 96/28; TCP BBR 97/2 97/2 97/2; TCP CUBIC 97/25 97/25 97/25
paths 2% of packets 4 ms late: BBR 98/7 95/7 96/7; CUBIC 96/32 96/28 96/27; quinn 9/0 14/0 10/0; TCP BBR 96/30 97/30 96/29; TCP CUBIC 97/24 97/21 97/21
paths 1% loss: BBR 94/0 93/0 93/0; CUBIC 10/0 9/0 10/0; quinn 12/0 10/0 10/0; TCP BBR 94/2 96/2 96/1; TCP CUBIC 7/0 8/0 8/0
paths after 20% loss: BBR 62/0 70/0 65/0; CUBIC 29/0 29/0 29/0; quinn 19/0 19/0 19/0; TCP BBR 92/2 37/0 83/2; TCP CUBIC 27/1 17/0 22/0
paths 100 ms pause each second: BBR 87/1 87/1 92/1; CUBIC 90/34 89/27 89/33; quinn 89/28 89/29 89/28; TCP BBR 94/3 96/2 96/27; TCP CUBIC 77/0 77/0 76/0
paths queue of 6 packets: BBR 85/1 83/1 86/1; CUBIC 62/1 62/1 54/0; quinn 71/0 71/0 41/0; TCP BBR 95/0 94/0 95/0; TCP CUBIC 61/0 61/0 61/0
paths 10 Mbit/s, queue of 1 s: BBR 95/0 95/0 95/0; CUBIC 96/456 96/456 96/456; quinn 123/998 123/998 123/998; TCP BBR 97/6 97/5 96/6; TCP CUBIC 97/245 97/280 97/280
paths 100 Mbit/s, 150 ms: BBR 95/37 95/1 95/35; CUBIC 96/109 96/108 96/122; quinn 102/62 102/63 102/62; TCP BBR 88/1 90/1 86/9; TCP CUBIC 89/86 89/86 90/18
paths beside TCP CUBIC: BBR 60/26 60/26 57/25; CUBIC 65/32 58/33 64/32; quinn 60/33 57/32 57/32; TCP BBR 78/28 78/29 76/29; TCP CUBIC 62/34 62/34 62/35

HTTP/3 requests for each CPU second, in runs of 3 s, with no steal on the proxy's core (nginx 1.26.3)
uneven: gateway 54013 39832 48955; nginx 13321 11751 12600; caddy 6025 4890 4876
single: gateway 34082 33179 33412; nginx 9908 10395 15774; caddy 3848 4613 5176
one: gateway 5050 4590 4385; nginx 5951 6152 6473; caddy 2954 2590

Interfaces: µs for a message / lag p99 in µs / steal
callbacks: datagram 8.66/2541/0.0 9.29/2734/0.0; request 10.70/2409/0.0 10.94/2793/0.0
async: datagram 8.52/2453/0.0 10.25/2839/0.0; request 13.39/2633/0.3 12.95/2490/0.0
async-spawn: request 24.45/2688/0.0 25.99/2274/0.0
c: datagram 16.01/2414/0.0 18.80/2897/0.0; request 21.89/3322/0.0 21.61/3406/0.0
c-60hz: datagram 11.16/5336/0.0 9.61/4567/0.0; request 12.02/3017/0.0 11.99/4939/0.0

Interfaces in a drain: slowest request in µs / freeze in ms / lag p99 in µs / steal
callbacks: 100 B 12962/4.639/2165/0.0 9074/6.207/2538/0.1; 1 MiB 6357/7.551/2064/0.0 5759/4.735/2043/0.0
async: 100 B 5778/4.095/2116/0.0 5597/3.935/2168/0.0; 1 MiB 5841/5.311/1948/0.0 4851/4.543/1667/0.0
async-strings: 100 B 11080/7.487/2233/0.0 4669/3.375/2190/0.0; 1 MiB 11720/12.735/2511/0.0 18430/10.559/2033/0.0
c: 100 B 12839/5.503/2185/0.0 16468/6.527/2119/0.0; 1 MiB 84930/10.623/2938/0.7 17578/3.759/1683/0.0
c-60hz: 100 B 34708/3.551/3008/0.0 37327/4.991/3134/0.0; 1 MiB 81192/7.839/6661798/0.0 87785/6.847/6681347/0.0
```

In the last case the client, which awaits each reply, fell 6.7 s behind its schedule. nginx served a third fewer requests than on the earlier machine, and the gateway more; the cause is unknown.

A rehearsal of `117adab4` on this type of machine used the thread counts of `steady-few-threads`, which suit the newer EPYC. They saturated quinn (median delay 88 ms), `direct` refused 6 handshakes, and `standalone` did not complete.

## The outage

This ran on `75190649` with the regression scripts, on a third, busy machine: 20,000 clients, an outage of 1 s and 30% of spare packet rate, once each with 1, 8, 24 and 40 routers.
From 8 to 20 s after the outage, the site sent 1.1, 1.0, 1.0 and 1.0 times its usual packets, the largest delays were 23, 39, 26 and 28 ms, and no client was lost.
The run does not show how much earlier the site recovered. The simulator's `stability::` tests check the same bound.

## Earlier builds

The performance page had these figures before, from the builds that each section names.

Unless a section says otherwise, figures are from a virtual machine with 32 AMD EPYC vCPUs, and a cell lists each run. Its host took up to several cores away,
and **that noise decides most tails**, with or without a drain. "Older machine" marks an earlier EPYC generation. [The journal](evidence-of-f22cd66.md) has earlier runs.
Only the reference drain was measured after the fixes that the [changelog](../CHANGELOG.md) lists. The commits that the other tables name are builds
between `f22cd66` and `0da3f49`, which the history holds as one commit.

### Drain

```sh
quic-handoff bench --parts drain,no-drain --duration 1s    # or a part below
```

Commits `c21b25e` and `f22cd66` ran the first two rows alternately, nine times each. `5c78da1` ran the next two alternately, and `1cfdf59` and `df8c8eb` the others. No run lost a connection or a datagram, or had a wrong byte.
An asterisk marks a run beside other load.

| Part | Safe to stop, s | Largest freeze, ms | Largest stall, ms | The generator's largest lag, ms |
|---|---|---|---|---|
| `drain` | 0.73 to 0.95 | 1.9 to 5.0 | 5.8 to 15 | 12 |
| `drain` of `f22cd66` | 0.71 to 0.86 | 2.4 to 5.0 | 6.7 to 19 | 14 |
| `drain` of `5c78da1` (sorted) | 0.60, 0.60, 0.61 | 2.7, 2.7, 5.3 | 6.7, 11, 25; pooled p99.9 23.4 | 13 |
| `no-drain` (sorted) | | | 6.4, 22, 25; pooled p99.9 22.5 | 10 |
| `peak` | 1.33*, 1.31, 1.19 | 7.8, 3.2, 3.0 | 68, 16, 35; 48* without a drain | 41, 9.1, 32 |
| `open-handshakes` | 0.66*, 0.76, 0.79 | 10.2, 6.7, 7.2 | 87, 21, 32 | 73, 13, 15 |
| `downloads` | 1.30*, 1.31, 1.34 | 12.0, 8.4, 13.4 | 48, 13, 25 | 45, 6.1, 24 |
| `distant-peers` | 1.62*, 1.53, 1.59 | 93, 71, 84 | 72, 70, 94 | 43, 26, 45 |
| `single-peer` | 0.70* | 10.8 | 25 | 13 |
| 30,000 connections, and empty peers | 1.91* | 15.6 | 144 | 53 |
| 100,000 of `mostly-idle`, and empty peers | 1.65* | 20.9 | 105 | 55 |

- In `peak`, four nodes of one worker carry 70%, 85%, 65% and 35% of `--capacity 9000`. That capacity was assumed, and the busiest peer reported a load of 65 to 75%.
- The next three have `--background-connections 1000`. They add 1,000 handshakes a second, 1 Gbit/s links of which the source's is half used, or 30 ms and 0.1% loss
  between the nodes. The last two need `--veth` and root.
- [The journal](where-the-time-goes.md) shows where a drain's time goes.
- [250,000 idle connections](idle-handoffs.md) move between two nodes of 4 workers in 1.6 to 2.7 s, and a million in 5.0 to 13.4 s, in runs with different compaction settings.
- The median snapshot has 0.92 kB. `handoff-cpu` took 112* and 72 µs, and 130* and 87 on `8a0f9d9`.
- On the fast path (`--veth --direct --fast-path --workers 5`), one drain was safe to stop after 0.81 s, and stalled 9.6 ms against 9.7 without it.
- On the older machine, `full-site` was refused after 0.5 s with nothing moved. Clients that reconnect to quinn (`reconnect`, three runs) lost their state, and stalled
  401 ms at the median and 651 ms at most.

One [large connection](../docs/large-connections.md) on the older machine, as the median and range of five runs of
`cargo test --release -p quic-handoff --test node large_connections -- --nocapture --test-threads 1`:

| Connection | Freeze, ms |
|---|---|
| 5,000 streams with unread bytes | 6.7 (4.5-9.6) |
| 4 MiB of changing application state | 5.8 (4.5-7.3) |
| 32 MiB of it | 39 (34-43) |
| The same with `save_pages` | 1.3 (1.2-1.9) |

#### Separate machines

[This script](../experiments/separate-machines/run) ran `733f812` and `1cfdf59` in `relay` mode on nine machines: four nodes, and five load generators with a router each.
Their network was a userspace tunnel with a 2 ms round trip, and some peers got under half of their cores. No run lost a connection or had a wrong byte.

| Run | `site.mtu` | Safe to stop, s | Largest freeze, ms | Largest stall, ms | Without a drain | Datagrams lost |
|---|---|---|---|---|---|---|
| Reference, full rate | 9,000 | 2.42, 1.55, 1.52 | 154, 124, 144 | **404**, 269, **448** | 160, 89 | **433**, 0, 0 |
| Peak, full rate | 9,000 | 1.50, 2.56, 1.70 | 29, 49, 25 | 56, 83, 134 | 104 | 0 |
| Reference, 60% of the rate | 1,500 | 1.87, 1.57 | 92, 102 | **670**, 128 | 87 | **549**, 0 |

The tunnel dropped the 433. Clients most likely [discarded the 549](datagram-losses.md), after one path had stalled for 600 ms.

### Hard cases

`quic-handoff bench --parts PART` prints each figure beside its target. These are three runs on 16 quiet cores. No player lost a connection or a datagram.

| Part | Figure | Measured | Target |
|---|---|---|---|
| `saturated-source` | Safe to stop; stall above that before the drain | 2.0 to 2.8 s; up to 15 ms | 3.2 s; 50 ms |
| `bulk-downloads` | Players' stall; safe to stop | 12 to 17 ms; 1.3 to 1.8 s | 50 ms; 2.6 s |
| `hot-connections` | Stall; safe to stop | 3 to 11 ms; 0.5 to 0.8 s | 20 ms; 10 s |
| `overload` | Players' stall; recovery | 77 to 193 ms; at once | 300 ms; 1 s |
| `handshake-storm` | Failed handshakes; players' stall | 0; 67 to 268 ms | 0 |
| `room-join-storm` | All joined; stall | 0.82 to 0.88 s; 70 to 126 ms | 2 s; 300 ms |

`many-idle`, `million-idle` and `rack-evacuation` are the others.

### Crash

```sh
quic-handoff bench --parts crash,no-crash --capacity 7300 --duration 4s   # and --site-nodes 400
```

The source of the peak run gets SIGKILL and is restarted at once. Its clients reconnect when they are [reset](../docs/crashes.md). The 396 further nodes stand for other
machines, and share 9 cores of their own. These are the maxima on `d2f2ddf`, with the older machine's capacity:

| | 4 nodes | 400 nodes |
|---|---|---|
| Told, s after the kill | 0.74 | 0.94, **1.22** |
| Served again, s | 0.87 | 1.18, 1.51 |
| Other clients' stall (and generator lag), ms | 12 (10) | **95** (28), **742** (144) |
| The same without a crash | 14 (12) | 71 (67) |
| Lookups | 5 | 1, 0 |

### Replication

```sh
quic-handoff bench --parts failover,kill-standby    # or demo --crash
```

A node with 15,000 connections on 6 workers gets SIGKILL, and its [standbys](../docs/replication.md) take over. Each of three peers has 2 workers. No run lost an established connection.
These are from the older machine, and [the journal](replication-takeover-time.md) has each run.

| Killed | Stall p50, ms | Largest stall, ms | Protected again, s |
|---|---|---|---|
| Owner | 80 to 95 | 179, 196, 215 | 0.88, **1.03, 1.11** |
| Owner, while the host was busy | 109, 142 | **329, 378** | **1.8, 2.1** |
| Owner, on `1d008585` | | 262, **370** | |
| Owner, with rooms | 46 | 180 | 0.83 |
| Standby | 3 | 29 to 31 at p99.9, and **77 to 98** | **1.01 to 1.27** |

Replication adds 1.9 to 3.9 µs of CPU time and 0.6 to 0.8 ms to a reference message, and 4.5 µs and 0.6 ms to one on a stream.

### Steady state

The comparison is a `quinn` server of the same [probe protocol](../docs/probe-protocol.md), with an endpoint and a runtime for each thread, `SO_REUSEPORT` steered by
connection ID, mimalloc, LTO and ACK frequency. Servers run alternately.

The tables are of `6b484ce` and `055dfe2`. Each server has a network namespace and a veth pair to the clients' bridge, with an MTU of 1,500.
**CPU** is the time for a message in the server, its router and the softirq that receives its packets.

```sh
quic-handoff bench --parts steady --veth --duration 1s --generator-threads 14 --servers \
    quinn-ack-frequency:12,standalone:6,direct:6:2,relay:3:8,fast-standalone:4,fast-direct:4:2
```

A server is `KIND:THREADS:ROUTER_THREADS`. `standalone` is a `direct` node without a router, as behind ECMP, and `fast-` is
[the fast path](../docs/data-path.md#the-fast-path). The [reference workload](../docs/workloads.md) has 15,000 connections and 311,000 messages a
second. These are the median and range of three runs:

| Server | CPU, µs | Of which router | Times less than quinn | Delay p50, ms | Delay p99.9, ms |
|---|---|---|---|---|---|
| quinn | 35.6 (34.4-36.0) | | | 0.66 (0.63-0.66) | 9.2 (5.6-95) |
| `standalone`, two runs | 15.6, 16.9 | | 2.2 | 0.67, 0.69 | 4.7, 4.9 |
| `direct` | 20.0 (19.4-20.4) | 3.1 | 1.8 | 0.86 (0.84-1.13) | 9.9 (7.1-13) |
| `relay` | 21.4 (20.6-23.8) | 13.2 | 1.7 | 1.08 (1.04-1.17) | 4.5 (3.7-5.5) |
| `fast-standalone` | 10.3 (9.4-10.8) | | **3.5** | 0.66 (0.63-0.73) | 1.6 (1.4-4.8) |
| `fast-direct` | 13.4 (12.3-14.9) | in the kernel | 2.7 | 0.71 (0.66-0.89) | 9.7 (9.5-11) |

- The first run gave `direct` and `standalone` 5 workers, and one client of `standalone` then failed to connect.
- [The kernel alone](cpu-for-a-message.md) takes more than the target allows `direct` and `relay`.
- A connection takes 7.8 to 8.2 kB, and 51 kB in quinn.
- With veth, a sender's CPU also runs the switch and the receiver's stack, which is 3 to 5 µs of every row. There is no DMA, interrupt coalescing or RSS, and all clients have one IP address.

#### Other workloads

One run each, with 10,000 connections. A cell has the CPU time in µs, and the delay's p50 and p99.9 in ms.

| `--workload` | `quinn-ack-frequency:7` | `direct:3:2` | `fast-standalone:2` |
|---|---|---|---|
| `churn` | 42.9; 0.68, 16 | 20.4; 0.92, 2.8 | 12.1; 0.77, 2.5 |
| `stream-per-message` | 35.7; 29, 232 (saturated) | 16.3; 0.94, 2.4 | 8.1; 0.65, 1.6 |
| `key-updates` | 29.5; 0.59, 3.6 | 15.3; 0.87, 1.9 | 7.5; 0.65, 21 |

With 32 threads in every process, as a large machine has by default, `--balance-workers`, and 7,500 connections of the reference workload:

| | quinn | `direct` | `relay` | `fast-standalone` | `standalone` |
|---|---|---|---|---|---|
| CPU; delay | 58.2; 0.60, 2.5 | 22.1; 0.69, 1.8 | 39.0; 0.95, 5.4 | 22.0; 0.64, 5.7 | 41.6; 0.52, 2.6 |

A connection then takes 15 to 17 kB, and 67 kB in quinn, because [emptied workers](../docs/data-path.md#workers-and-cores) keep their memory.

With one server thread on the older machine, in one run of `--parts handshakes,bulk --connections 4000 --duration 1s`:

| Server | quinn | `standalone` | `direct` | `relay` |
|---|---|---|---|---|
| Handshakes a second | 2,623 | 5,875 | 5,608 | 6,762 |
| Bulk goodput, Gbit/s (cores) | 4.7 (1.0) | 7.7 (1.0) | 7.1 (1.3) | 5.6 (2.1) |

#### Scale

`--parts scale --veth` searches for the most messages a second within a p99.9 delay of 5 ms. These are **lower bounds**, and an asterisk marks a late load generator.

| Threads | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| quinn | 31,000* | 47,000 | 136,000* | 210,000 | 266,000* |
| `fast-standalone` | 121,000 | 210,000 | 367,000 | 467,000* | 451,000* |

### Network paths

`--parts paths --veth --duration 6s` measures one download from its fourth second. The first path has a queue of 40 ms, and the others differ as named.
A cell has the goodput of three runs in percent of the link, and the median queueing delay in ms. The runs shared three cores, with 0.5% stolen.

| Path | BBR (default) | CUBIC | quinn | Linux, BBR | Linux, CUBIC |
|---|---|---|---|---|---|
| 30 Mbit/s, 40 ms | 96; 6 | 96; 28 | 96; 29 | 96; 4 | 97; 28 |
| 2% of packets 4 ms late | 94-96; 6 | 96; 28 | 10-13; 0 | 96-97; 30 | 95-97; 31 |
| 1% loss | 92-94; 4 | 10-11; 0 | 10-11; 0 | 94; 3 | 9; 0 |
| After 20% loss | 77-82; 7 | 55; 1 | 35-37; 0 | 90-96; 22 | 35-60; 0 |
| A pause of 100 ms in each second | 87-94; 9 | 89; 32 | 88-89; 30 | 94-97; 8 | 74-76; 1 |
| Queue of 6 packets | 62-71; 0 | 21-22; 0 | 19-21; 0 | 91-92; 1 | 15-22; 0 |
| 10 Mbit/s, queue of 1 s | 95; 0 | 96; 483 | 110, with earlier bytes; 836 | 97; 7 | 97; 321 |
| 100 Mbit/s, 150 ms | 94; 13 | 96; 126 | 97-98; 78 | 92-94; 9 | 93; 22 |
| Beside a later Linux CUBIC flow | 59-60; 24 | 56-69; 31 | 56-65; 36 | 78-84; 29 | 57-65; 34 |

On a queue of a quarter of the round trip or less, BBR takes [about 80% of the link](congestion-control.md) from a CUBIC flow.

### Rooms

```sh
quic-handoff bench --workload rooms --parts drain,no-drain --duration 1s
quic-handoff bench --workload rooms --parts steady --veth --duration 2s --generator-threads 15 \
    --servers quinn-ack-frequency:14,standalone:8,fast-standalone:6
```

15,000 members in [rooms](../docs/rooms.md) of 2 to 100, and one of 1,000, get 700,000 messages a second, and join and leave throughout. Each peer has
15,000 members who only chat. No run of `5d29441` or `055dfe2` lost a connection, a byte or a voice frame.

| Safe to stop, s | Median freeze, ms | Largest freeze, ms | Stall p99.9, ms | Largest stall, ms |
|---|---|---|---|---|
| 0.59, 0.60, 0.59 | 1.8, 1.9, 1.9 | **16, 30, 15** | 31, **50, 33** | 39, **52, 38** |
| Without a drain | | | 50, 7.4, 13 | 53, 9.4, 15 |

| Server | CPU for a message, µs | Memory for a connection, kB | Delay p50, ms | Delay p99.9, ms |
|---|---|---|---|---|
| quinn, near saturation | 18.8 (18.3-18.9) | 53 | 2.1 | 19 (11-38) |
| `standalone` | 9.4 (9.2-9.4) | 9.4 (8.7-9.5) | 1.6 | 14 (14-23) |
| `fast-standalone`, in separate runs | 6.2 (6.2-6.7) | 8.7 (8.5-8.9) | 1.1 | 11 (9.2-11) |

### Application interfaces

The range of three runs at `8d8e09cc`, with one worker and echoes of 100 bytes. [The journal](application-interfaces.md#costs) has the method.

| Interface | CPU for a datagram; a request, µs | Slowest request in a drain of small states; of 1 MiB, ms |
|---|---|---|
| `Application` | 8 to 10; 11 to 12 | 11 to 14; 9 to 11 |
| Asynchronous handlers | 10; 12 to 15 | 10 to 15; 7 to 16 |
| C, polled at 60 Hz (CPU: two runs) | 11 to 12; 15 to 17 | 39 to 59; 71 to 87 |
| C, woken by each event | 17 to 19; 22 to 26 | 18 to 41; 52 to 77 |

### Gateway

```sh
quic-handoff bench --parts gateway,upgrade,upgrade-one-node --duration 1s
```

This is the reference workload without its ticks: 15,000 connections and 311,000 messages a second, behind a connector with 8 workers.
The peers start empty. No run of `689acb6` lost a connection, a byte or a datagram.

| Figure | In the node | Through the gateway |
|---|---|---|
| CPU for a message, node + connector, µs | 7.5, 6.4, 7.9 | 8.5 + 17.2, 7.6 + 16.4, 8.1 + 17.1 |
| Median delay, ms | 0.9, 0.9, 3.0 | 5.9, 4.7, 9.4 |
| Largest stall without a drain, ms | 10, 4, 47 | 38, 21, 75 |
| Largest stall in a drain (and generator lag), ms | | **166** (30), **183** (48), **172** (42) |
| Safe to stop, s; largest freeze, ms | | 1.73, 1.70, 1.73; **18, 17, 16** |

Most of the connector's time is in the kernel, on the backend's sockets. The run nearly fills the machine, and
[beside other load](gateway-speed.md) its drains stalled up to 1 s.

### HTTP/3

Thousands of small proxied requests for each CPU second, by [`compare_proxies.py`](../experiments/http3-proxy/compare_proxies.py) at `18a07ad4`. The node and the connector share one core.
Steal was at most 4%.

| Load | Gateway | nginx 1.26 | Caddy 2.11 | Gateway / nginx, medians |
|---|---|---|---|---|
| 100 connections, 482 open requests | 32.7, 36.4, 35.9 | 17.7, 18.2, 18.9 | 5.9, 6.7, 4.5 | 1.98 |
| 400 connections, one each | 20.0, 22.5, 21.4 | 11.9, 11.2, 12.7 | 3.5, 3.4, 4.2 | **1.80** |
| One request at a time | 4.2, 4.1, 4.5 | 8.3, 7.0, 7.0 | 3.0, 2.6, 2.3 | **0.61** |

Under [heavy steal](http3.md#speed), the first two rows fell to 1.4 and 1.3. The target is 2. The last row has since [gained about a fifth](http3.md#a-lone-request).
A drain [freezes a connection](http3.md#handoffs) for 2 to 3 ms at the median and 17 ms at most, with small requests or in four downloads.

### Upgrades in place

| Replaced under that load, with the router and the connector | Largest stall, ms | Without upgrades |
|---|---|---|
| Four nodes | 133, 60, 37; **279**, 86, 174, **200** | 205, 130, 32; 75, 96, 136, 139 |
| An only node, twice | **271**, 121, **76**; **126** | 103, 134, 18; 32 |

Runs after the semicolon are of `5c78da1`. The runs without upgrades differ by more than the target's 50 ms, because the host took up to 3.6 cores.
