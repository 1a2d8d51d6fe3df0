# Faults at a quarter of the size

## The questions for separate machines

On 27 machines, 0.7.0 missed more lookups when a lookup server came back than while it was away, in five trials of five. One machine showed that in two runs of eight, among noise as large as the effect.
`deploy/fleet/quarter.toml` is the smallest layout in which it has shown steadily, and one machine has under a third of its cores.

1. **Why does a server's return cost more than its absence?** The first run is of 7a00dcaa, before any change for this. It samples every node's counters each second, and profiles them around the return. It ends as soon as that is answered.
2. **Do the changes meet the targets for a nearly full cluster?** The second run repeats the faults, and goes on through the seal and the wave.

The first two runs are `drill wave --calm 60s --monitor-turn 2m` with leases of 30 s: 43 server cores, 10 million accounts and 50,000 lookups a second. The faults come from outside, in the move.
Traffic goes through tunnels that use the machines' own cores, and the hosts took 4 to 19% of the time. Machines differ by up to a factor of two, so two clusters are not alike.

## The first run: lateness was contagious

The seed was 7310591. The lookup servers were 41 to 47% idle, and the voters 7 to 10%.

| Fault, for 30 s | Lookups missed while it lasted | After it |
| --- | ---: | ---: |
| A lookup server is paused, at 6% moved | 0 | 49,217 |
| Another is cut off, at 14% | 0 | 26,540 |
| The first again, with the patch below, at about 45% | 233 | 372 |
| A third is paused, with the patch | 2 | 5 |

**The counters of the servers that never left gave it away.** These are the old log's searches a second, as the paused server, number 3, came back.

| Second | 1 | 2 | 3 | 4 | 5 | 7 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 10,706 | 10,582 | 90 | 10,220 | 11,396 | 8,073 |
| 2 | 16,080 | **1,612** | 76 | **549** | 14,921 | 14,762 |
| 3 | 9,426 | 8,185 | 1,326 | 3,399 | **2,928** | 11,218 |
| 4 | **3,044** | 14,058 | 5,123 | 5,884 | 10,054 | **3,116** |

Servers 2 and 4 were quick, with empty queues, and yet the edges left them for two seconds. In the same second they began to refuse tops as not found. Server 3 was getting almost nothing from edges.
Two seconds is how long an edge shuns a server whose answer has an old head. So:

1. A healthy server passed a lookup on to the one that had returned. That answered at its head of 27 s before, which its lease allowed.
2. The healthy server relayed the answer, and the edge blamed it for the old head.
3. Its lookups went to stand-ins, which passed them on in turn, some to the stale server, and were blamed too.
4. The load swung between ever fewer servers, up to 22,000 a second on one. Repeats reached 7,000 a second, and loans from the voters 4,000.

Three lines proved it: a passed-on lookup demanded a head within three of the forwarder's own. We restarted the seven servers with those in the same run.
That would also explain why a restart cost less than a pause, since a new process has no lease.

**Our wrong guesses** were that the returning server's catching up starved the voters, and that it took its share too soon. The voters' queues grew only two seconds after the swings began.
It did take 5,000 to 7,700 searches a second at a head over 18 s old, so over 1% of those ten seconds' answers were that old. But the misses came from the others.

**With one server already down,** which was our mistake in the restarts, the patched cluster still missed 5 to 9% of ten seconds' lookups, in a second server's absence as at its return.

**A power cut** at 50% moved lost every mirror. By another mistake the voters stayed down for four minutes. From their restart, they took 35 s to open, and every lookup was answered after 185 to 190 s, where 0.7.0 took twelve minutes.
The old log's copy took 110 to 150 s, with no idle time on the voters, of which the copy had 5 to 9%. Six updates in ten were missed meanwhile.
The backlog of 42,000 monitoring devices then displaced no lookup, and an answer was back at 5.0 kB after 40 s, against 4.4 before.

We stopped there. No answer was wrong, and all 10,084,883 labels passed the final check. The run cost 58 core-hours.

## The second run: the faults cost their share

This was 1dd925b5 with the seed 5528017, once, on other machines. It has [the fixed order of classes](bugs/backlogs-displaced-lookups.md), [one hop](one-hop.md) and [the windows for many edges](windows-stay.md).
The lookup servers were 24 to 30% idle, and the voters 7 to 15%. A share is that of the worst ten seconds, generators' stalls included.

| Fault, for 30 s | 0.7.0 | Now | Target | Updates missed |
| --- | ---: | ---: | ---: | ---: |
| A lookup server is paused | 35% | **None** | 0.1% | None |
| One is killed | 2.4% | **None** | 0.1% | None |
| One is cut off | 12% and 20% | **0.05%** | 0.1% | None |
| A zone is cut off: a voting cell, a machine of sequencers, and two neighbouring lookup servers | 34% | **0.64%** | 5 points | None |
| One is paused in the wave | Not run | **None** | | None |

Tries stayed at 1.00 to 1.03 for each log asked. In the zone's cut both holders of some labels were gone, and stand-ins made 0.09 calls to voters for each lookup. The move stood still meanwhile.

**The power cut,** at 34% moved, lost every mirror, and the unsynced writes of the sequencers and witnesses. The machines restarted after 15 s, and the fleet vouched by itself.

| From the restart | |
| --- | --- |
| 40 s | The voters have opened, and the new log's mirrors load in seconds. An eighth of the lookups are answered from then on. |
| 130 to 160 s | The old log's mirrors finish. Until then, most updates are missed too. |
| About 175 s | All but 3 of ten seconds' 500,000 lookups are answered, and after that all. The target is 180 s, so there is no margin. |
| 175 to 210 s | A backlog of 40,000 monitoring devices drains at up to six times the usual rate, and displaces no lookup. |

**Two targets were missed there.** Not all monitoring finished: 13,764 calls in the run ended as refused, nearly all as this outage ended.
And a minute after it, an answer had 5.2 kB against 4.0 before, though its time was the same. It was back within a tenth after two minutes. We did not look into why.

**The rest.** The seal cost 634 lookups, which timed out. All 500,000 sleepers closed in 257 s, at 2.6 ms and 85 kB each. Outside the faults, another 9,500 lookups were missed, nearly all never sent by a generator that had stalled for a second.
No answer was wrong in 121 million lookups, and all 10,163,704 labels passed the final check. The power cut had ended the machines' echo servers, so there is no bare exchange. The run cost 100 core-hours.

**The move took 35 minutes,** of which it stood still for about four. It made 7,500 labels a second at first and 4,500 later, where the first run made 11,000 and then, among faults, about 4,500.
The machines differ, so this does not show whether the new order of classes slows a move. That needs both builds on one cluster.

## A third question

3. **Does a slight excess cost only its share, and does the final code still pass?** Twice the capacity was not offered. On one busy machine, [a slight excess lost a quarter of the lookups](the-drill-at-the-limit.md#a-whole-run), perhaps only because a share of a core looks like silence.
   An edge's waits before a hedge have changed since 1dd925b5, and [each epoch of a move now forewarns the voters](bugs/restarted-voters-leave-accounts-frozen.md). A short run with more load, on whole cores, would answer both.

### The third run: an excess does not collapse

This was 70967de7, with `drill move --calm 30s` and the seed 9041763, once, on a third set of machines. In place of more load, we took more servers away. They were 37% idle at first, and 29% at the last fault.

| Fault, for 30 s | The others' idle time | Worst ten seconds | Tries for each log asked |
| --- | ---: | ---: | ---: |
| One lookup server of seven is paused | | None missed | 1.00 |
| Two are | 20% | 3 lookups | 1.00 |
| Three are | 8% | **16%** | 0.85 to 0.98 |
| The zone is cut off, as before | | 50 lookups | 1.00 |
| One is cut off, while its host takes 60% of another's time | 10 to 14% | **1.5%** | 1.00 to 1.02 |

No update was missed. With three away, the edges held the excess back, the four that were left answered 41,000 to 47,000 lookups a second, and nothing was missed from ten seconds after the return.
We did not measure those four's capacity, so we cannot say that they reached nine tenths of it. The repeats that one machine showed did not appear. Twice the capacity has still not been offered.

**The last row misses the target of 0.1%.** It was two faults by chance, and three quarters of its misses were at the slow server. Lookups no longer spill past slow holders, which may be the price of that.

The move made about 8,500 labels a second with its forewarnings, between the earlier runs' paces. No answer was wrong in 28 million lookups, and all 10,038,197 labels passed the final check. The run cost 36 core-hours.
