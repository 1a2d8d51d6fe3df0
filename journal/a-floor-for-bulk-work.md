# A floor for bulk work

## The problem

[At full size](the-story-on-127-cores.md), lookups nearly filled the lookup servers. Daily monitoring then stopped finishing, a cold start fed itself for a minute, and the move stood still.

While lookups were in arrears, each bulk task on eight cores slept 255 times as long as it had worked, and kept its turn meanwhile. That leaves 0.02 of a core, which fits the metrics.
The rule was made for bursts, and nothing bounded how long it lasted. Tops were bulk work too, so the cure for dear lookups waited behind them.

## The rule

Each group of classes has a *share* of all the cores, with one meter: a quarter for tops, an eighth for updates, and a tenth for the rest. Idle time that a group has used counts against its share.
A task gives way unless its request is 100 ms old and its group is behind. Only a respite, which cannot last, cuts the tenth to a 32nd.

We measured the scheduler on eight real cores with a throwaway program. It had 28 pipes, 30,000 lookups a second that only spin, and monitoring requests of 1 ms.
Each figure is one run of 3 s on a crowded machine. The first column has the range of two to four. A first round ran while a drill was stopping, and we dropped all but its last row.

| Lookups need | Bulk work offered, cores | Before: cores got; lookups' p99, ms | A quarter, or an eighth in arrears | A floor of a tenth |
| ---: | ---: | --- | --- | --- |
| 70% | 4 | 1.7 to 1.9; 6 to 14 | 1.75; 23 | 1.84; 8 and 1.75; 12 |
| 85% | 0.67 | 0.66; 8 to 16 | 0.59; 64 | 0.64; 26 and 0.68; 16 |
| 85% | 4 | 0.7 to 0.8; 24 | 0.72; 90 | 0.60; 71 |
| 90% | 0.67 | 0.49; 17 (one run) | | 0.30; 85 |
| 105%, after 13 s | 0.67 | **0.02**; 7.6% refused (one run) | 0.59; 14.9% refused | **0.56**; 12.5% refused |

**A floor adds no capacity.** The old rule already gave bulk work the idle time, so our first design, a quarter, gained nothing and cost latency. We had guessed that it would speed a wave.
Near 90% the floor is worse for both sides at first, since the queue that it causes starts a respite. We did not measure that row once respites have run out.
It pays only in a lasting overload, where about 5% more lookups are refused so that monitoring goes on. So lookups should need at most 85% of a server.

| Other option | Verdict |
| --- | --- |
| Learn monitoring's usual time, as the gate learns rates | Not built. A restarted server has learned nothing, and a wave on an idle one teaches it all the cores. With a cap it comes to the fixed share. |
| Each task sleeps in proportion to its own step | Replaced. It wakes late on a busy server, and the delay comes out of its share. |
| Tops as short work | Not built. One can take 2 MB, which would come out of the lookups' memory. |

## The other changes

Each figure is from that change's own test, in simulated time or with the gate stopped.

| Change | Before | After |
| --- | --- | --- |
| Tops pass the gate as urgent, and have a turn, a share and a pool of their own | 8 of 10 refused | None |
| One in 61 of a pipeline's new tokens is verified as it is read | With the guests' places full, all of an edge's lookups were refused | Fewer than 61 |
| Arrears last 250 ms, and in a burst updates get an eighth of a round | 350 of 1,250 lookups refused on a slowed server | None |
| Syncs have a turn of their own | 6 of 10 refused behind one long proof | None |

Arrears used to lapse after 40 ms, which is less than a slow server's round. Cutting the updates' part gained nothing until that was mended.
We first verified one token in 17. Verifying as requests were read then took about 3% of a server in a surge. We tried again to let an edge exceed its usual rate by half, and again no test showed a gain.

Movers no longer hold a move for lookup servers that are strained, but only for those that lag. The move was 9% of such a server, and its lookups get cheaper only at the end.
[The ceiling](a-ceiling-for-the-fence.md) still bounds the pace. Only the rule's table tests this: no local run has a cluster that is too small half way.

## The overload drill

`restart-lookups` empties the servers' disks again, and so lasts 70 to 120 s in place of 6. Nothing else in the drill changed. It had nine cores, and the machine's other 23 were busy.

**It does not pass.** With the fresh seed 97833, and all the changes but the syncs' turn, 48 of 54 strikes did. They missed 89 bystanders in all, against 657 in [the last whole run](a-surge-of-every-kind.md), with another seed. There was no violation.

| Failed strike | How | What we know |
| --- | --- | --- |
| `veterans`, before the move and after the seal | Recovery took 16.8 and 18.5 s | One proof held a server's only turn for 3 s, and syncs wait 400 ms. They now have their own. |
| `release`, before the move | Recovery took 11.3 s | The voters were 95% busy. In a later strike a scrub took a sixth of most old voters: it keeps a 50th of the time, and they have a tenth of a core. |
| `release`, after the seal | 20 bystanders missed | Not traced. |
| `slow-lookup+release`, after the seal | 69 missed | The base load alone nearly fills the other two servers. |
| `restart-lookups+capacity`, after the seal | No recovery in 75 s | Lookups and updates recovered, but 3 monitors a second finished, of 42. The new log's voters were full, probably with history that the emptied servers still lacked. It ended within 15 s of lifting the shares. |

These are all the other strikes that ran to their end, in order. A short pause is 6 s in place of 60, in a private build.

| Code | Seed | Strike | Result |
| --- | --- | --- | --- |
| Before these changes | 74019 | In the move, `restart-lookups` | Passed |
| Shares, tops, tokens | 74019 | In the move, `release` and `capacity+restart-lookups` | Passed |
| The same | 74019 | In the move, `slow-lookup+release` | **6,839 missed**, and 258 and 2,008 with a short pause |
| The same | 74019 | In the move, `slow-lookup` | Passed |
| Longer arrears too | 74019 | In the move, `slow-lookup+release`, short pause | **32 missed** |
| The same | 74019 | In the move, `lookups+slow-lookup` and `connections+lookups` | **93 and 130 missed** |
| The same | 74019 | In the move, `owners+lookups` and `pause-range+capacity` | Passed |
| The syncs' turn too | 97833 | `veterans`, before the move and after the seal | Both recovered in 0.3 s |
| The same | 74019 | After the seal, `capacity+restart-lookups` | Passed. Nothing was done about the failure above, so it can return. |

In `connections+lookups` every miss was on a new connection, which a server cannot tell from the surge's.
We left the scrub alone. It could rest longer when it wakes late, but it would then find damage later on just the machines that are busiest.
