# Congestion control on mobile and Wi-Fi paths

## Problem

With CUBIC and fixed loss thresholds, the transport equalled quinn and was far behind Linux's TCP. A few late packets or 1% loss
left a tenth of the link, and a download put its client's game datagrams behind a full queue. Most connections send little, and must
pay nothing for a fix.

Figures are from `cargo bench -p quic-handoff-transport --bench paths`: a quinn client in virtual time, 30 Mbit/s, 40 ms, a queue of
40 ms, 15 s from the first byte, three seeds. They are percent of the link, of which headers take 4 to 5.
[performance.md](../docs/performance.md#network-paths) has real processes.

## What each change gains

| Path | 0.1.1 | Adaptive thresholds, undo, HyStart++ | BBR |
|---|---|---|---|
| Clean; median datagram RTT | 95; 67 ms | 95; 70 ms | 93; 41 ms |
| 0.5% of packets 4 ms late | 25-29 | 95 | 94 |
| 2% of packets 15 ms late | 8-9 | 94 | 94 |
| 1% loss | 10-15 | 10-15 | 92 |
| 2% and 5% loss | 8-11, 4-5 | the same | 87-89, 55-60 |
| 10 Mbit/s, queue of 1 s; packets dropped; median RTT | 95; 9.4%; 939 ms | 91-95; 1.2%; 577 ms | 94; 0%; 47 ms |
| Queue of 6 packets | 65 | 65 | 82-83 |
| 100 Mbit/s, 150 ms | 86-87 | 86-87 | 85-86 |
| A pause of 100 ms in each second | 86-87 | 87 | 86-88 |
| The 5 s after 20% loss | | 49-53 | 77-79 |
| The 5 s after the rate falls to a third; median RTT | | 96; 121 ms | 93; 41 ms |

Late packets gain from the thresholds and the undo, and the deep queue from HyStart++. CUBIC still fills that queue, only later.

Two downloads share the link for 60 s. The second column's BBR flow starts 2 s late.

| Queue | BBR : CUBIC | BBR : BBR | CUBIC : CUBIC |
|---|---|---|---|
| 6 packets | 76 : 12 | 37 : 54 | 37 : 38 |
| 10 ms | 79 : 15 | 42 : 53 | 44 : 50 |
| 40 ms | 55 : 41 | 48 : 46 | 38 : 57 |
| 160 ms | 54 : 41 | 42 : 53 | 24 : 71 |
| 1 s | 38 : 57 | 42 : 53 | 33 : 62 |
| Marks after 5 ms | 61 : 28 | 45 : 44 | 42 : 44 |

**BBR is the default.** It costs 2% on a clean path, for PROBE_RTT, and takes most of a small queue from CUBIC.

## A model only where it is needed

Below 6,000 bytes in flight, a sender is within BBR's smallest window, so no model could slow it. Such a connection keeps a fixed
window and no model. CUBIC shrank that window to two packets at each loss. The model is allocated when the bytes in flight pass that
limit, and dropped after 10 s below it, or when a burst ends in Startup. Losses have a history only for two probe timeouts. Together
they add two pointers, for which packing CUBIC's state made room. The draft's delivery state for each packet would double the 32-byte
records, so the model keeps 16 checkpoints for each round trip instead.

## Departures from the draft

| Rule | Without it | With it |
|---|---|---|
| Without a queue, loss counts only from 2% plus two standard deviations | 80-81 at 1% loss, 53-56 at 2% | 92 and 87-89. It costs CUBIC on a 10 ms queue: 79 : 15, from 68 : 26 |
| A loss with a queue ends a probe, and gives up 30% of the volume, but not the path's own | 77 : 18 against CUBIC | 51 : 44 |
| Only congestion two round trips after a probe lowers the short-term bounds | 87-91 with late packets | 94 |
| Application-limited rounds lower no bound, and the send buffer ignores the bounds | 84-85 with aggregation and 1% loss | 90-91 |
| The pacer makes up for a timer that is up to 20 ms late | 74-77 if the server stalls for a third of the time | 92-93. With a 6-packet queue it costs: 50-55, from 69-73 |
| A jump of the RTT that then stays constant replaces the minimum | 43 after the RTT quadruples. 74 of 350 game datagrams expired | 83-88. None expired |
| A probe follows a Startup that a small queue has ended | 76-77 with 6 packets | 80-84 |
| A round with a queue that delivers under half of the estimate advances the bandwidth filter ([KB610](bugs/kb610-bbr-keeps-old-rate.md)) | In the 15 s after a fall to 10, 3 and 1 Mbit/s on a queue of 1 s, median RTTs of 261, 795 and 1,027 ms, with up to 26% dropped. 918 ms for four flows on that queue | 49, 72 and 135 ms, with up to 11% dropped. 106 ms. It costs the 5 s after a fade of 3 s: 76-78, from 81-85. Four flows on a 160 ms queue split it 34 : 31 : 13 : 16, from 25 : 28 : 18 : 24 |
| A falling window frees half of each ACK's bytes | Not measured. Datagrams would wait for PROBE_RTT's drain | |

The first is [a patch](../experiments/bbr-draft-loss-rule.patch).

## What failed

- Giving up 30% of the volume without the path's own as a floor was as fair, but left 43-56 with aggregation and 1% loss.
- Taking an eighth of the RTT as a queue, instead of a quarter, did not help CUBIC, and two BBR flows split a 10 ms queue 27 : 68.
- Ignoring ECN-CE after a probe let four flows keep a marking queue full for 8 round trips, which ends the marking. From the fourth such
  round trip, BBR now backs off in any mode.
- The virtual paths had exact timers, and hid the worst fault. With half of the CPU time stolen, a real download fell to 2.5 Mbit/s:
  a probe at 125% that loses a third of its sending time measures less than the estimate, in every cycle.
- The RTT jump first used raw samples. The ACK delay of the game's own packets split the jump in two, and hid it.

## Open

- With real timers, a queue of 6 packets gives 62-71, where Linux's BBR gets 91. The bursts after late timers are the likely cause.
- Of four BBR flows that start 2 s apart on a deep queue, the last two get over twice the rate of the first two in the first minute.
- A queue that other traffic builds slowly raises the minimum RTT only after 10 s. A sender with a model is held to its window meanwhile.
- At 0.5 Mbit/s and 80 ms, datagrams beside a download take 216 ms at the median.
