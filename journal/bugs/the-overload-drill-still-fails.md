# The overload drill still fails six strikes

**Open.** It is K8. We ran `keyferry-fleet drill overload --seed 97833` unchanged on ab689a6d, on nine reserved cores of a machine whose others were full. Seed 60311 and a fresh one were not run.

48 of 54 strikes passed, as in [the run before](../a-floor-for-bulk-work.md#the-overload-drill), but only one of the six failures is the same. 1,034 bystanders were missed, against 89.
Three of that run's four unmended strikes passed, though nobody aimed a change at them. So one run says little of any strike.

| Failed strike | Bystanders missed | Their p50; p99 in the strike, ms | Recovery, s | What we know |
| --- | ---: | --- | ---: | --- |
| `pause-range+lookups`, before the move | 11 | 44; 186 | 1.9 | See below. |
| `release`, in the move | 634 | 401; 1,212 | 14.0 | Answers were 60% longer after the pause, probably because the edge's tops were out of date. The generator sent the surge up to 0.7 s late. |
| `restart-lookups`, in the move | 0 | 172; 2,130 | 22.5 | A window had a p99 of 108 ms, against a limit of 100. |
| `one-label+slow-lookup`, in the move | 69 | 25; 631 | 0.4 | 44 were refused at the gate, and 23 were on new connections. |
| `pause-range+owners`, in the move | 0 | 28; 137 | 40.4 | A window had a p99 of 129 ms, just after the owners had drained. |
| `slow-lookup+release`, after the seal | 320 | 19; 1,008 | 0.4 | The base load alone nearly fills the other two servers. |

In 40 strikes the base load's p99 stayed under 100 ms. `release` passed before the move with 336 ms, and after the seal with 770.

## A log that signs no head makes lookups wait

`pause-range+lookups` refused bystanders for lack of memory. We had guessed that a stall lets the gate release its whole queue. A private build listed its tasks at such refusals, and 280 to 420 were waiting for the fence.
A lease also ends by the timestamp of the latest head. So once a log has signed none for a lease, which is 3 s in the drill, every lookup asks the leader and holds 16 KiB meanwhile.
In three repeats only the surge was refused. That rule guards P3, so we left it.

## Tried

While lookups are in arrears, we gave a token that is behind its usual rate 64 times its share in place of 8, and one that has just caught up 8 times. Each figure is one run in the move, on later code and with a smaller directory.

| Strike | Missed; p99, ms; recovery, s | With the larger share |
| --- | --- | --- |
| `release` | 3; 1,884; 13.8 | 0; 1,442; 15.7 |
| `slow-lookup+release` | 4,032; 3,080; 5.1 | 2,262; 3,605; 6.0 |

Both still fail, and a new edge would get almost nothing from a full server, so we dropped it.

## In the fourth part

We ran three of the move's strikes alone on 78147ef2, with `--scale 0.0075`. `pause-range+owners` passed, with a p99 of 123 ms. `one-label+slow-lookup` missed 13 bystanders, ten of them on new connections, with a p99 of 438 ms.

In `release` the servers refused 33,700 searches, for a burst of 8,000, since edges and phones both try again. A server must read each request that it refuses, and no order at the gate gives that time back.
`TestASteadyEdgeServerKeepsItsLookupsWhileABurstIsRefused` shows this on a modelled processor, and is expected to fail. Its cost of a refusal, a quarter of a lookup, is assumed and was not measured.

**Tried: a throttle at the edge.** While a server refused most of an edge's lookups, that edge sent it only twice as many as it had lately answered, and at least an eighth.

| Strike, in the move | Throttle | Gauged share, cores | Bystanders missed | Their p99, ms | Recovery, s | Lookups refused by admission |
| --- | --- | ---: | ---: | ---: | --- | ---: |
| `release` | No | 0.31 | 160 | 2,130 | 13.5 | 15,692 |
| `release` | Yes | 0.33 | 6, all on new connections | 3,244 | 25.1 | 7,492 |
| `release` | Yes | 0.22 | 38,561 | 4,129 | None in 75 | 74,030 |
| `slow-lookup+release` | Yes | | 359 | 1,245 | 3.6 | 12,133 |

Our own tests shared the nine cores in the throttle's runs, which probably lowered the third row's share. We cannot tell whether that or the throttle caused its collapse.
No run passed, so we dropped the throttle. The second row makes it worth repeating on quiet cores, with a control at the same share.

Two more strikes ran alone on aa52fee3, and both failed. `pause-range+lookups` missed 1,628 bystanders before the move, 705 of them for memory, with a p99 of 1,008 ms. That is far more than its 11 above, and we do not know why; the generator ran 51 ms late.
`slow-lookup+release` missed 66 after the seal, with a p99 of 860 ms. `restart-lookups` was not run again.
