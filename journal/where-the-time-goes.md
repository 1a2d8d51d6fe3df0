# Where the time goes

Before choosing what to speed up, we run the story at full size and measure what its machines do. This entry has one table for each such run.

## How we count

- Every machine read its kernel's counters once a second. *Computing* is user time. *Kernel* is system and interrupt time, mostly for sockets. *Tunnel* is the test network's own process, which carries every packet.
  The last two together are sending. *Disk* is idle time with a read or write outstanding, and *stolen* is time that the host withheld. The fleet's report now gives the same shares, with the tunnel inside the first two.
- The load is open, so an idle server waits for requests. What the move and single requests wait for comes from the servers' metrics and goroutines.
- A limit is the work at its floor, on the cores that the role had. The floors are from timing the hashes, VRF proofs, ciphers and sockets alone: 30 µs for a lookup, 150 µs for a moved label, 0.55 ms for a sleeper, and 130 µs to check a lookup.

## 6a3b3bcd on 268 cores

This is [run 3](a-clean-run-at-full-size.md#run-3-nearly-no-misses-and-a-move-that-collapses). **We stopped it with a quarter of the labels moved,** so it has no wave, and the move's time is an extrapolation.

| Phase | Took | Limit, and how it is counted | Half, 90% and the last | Computing, sending, disk, stolen, idle | What they waited for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| The move | 25% in 545 s, so 36 minutes | 100 s: 40 million × 150 µs on the voters' 60 cores. The default pace allows 1,000 s. | All machines advance with one fence, so there is no tail. | Voters 20, 23, 1, 16, 39%. Sequencers 9, 14, 0, 19, 57%. | The sequencers' share for bulk writes, which late heads had cut to its floor. Movers sat in their windows and retries. | Waiting for others. Stopping the six slowest voters changed nothing. |
| A lookup | 10.6 ms typically, and 112 for the slowest 1% | 3.2 ms: a round trip of 3 ms, the proof and the check | By generator, the typical wait was 10.6, 20 and 68 ms. | Old lookup servers 33, 22, 0, 17, 28%. New ones 10, 13, 1, 20, 56%. Generators 34, 14, 0, 17, 35%. | A search spent 2.6 ms in a healthy server, of which 0.14 was work and 0.76 its queue. A fifth made a call, nearly all for a round. | Slower machines. Three of 14 old servers lost over 40% of their time, and a search spent 20 ms in one of them. So did two generators. |
| An update | 1.2 s typically, and 2.9 for the slowest 1% | 0.5 and 1.7 s: the wait for the epoch's end, twice for one that loses a race | | As above | The epoch, its head (0.17 s on average, and 0.5 to 1.2 on a slow leader), and then the lookup server's own copy of that head | Slower machines: the leader's, or that lookup server's. One that met its label at the fence had a p99 of 14 s. |
| The check of all labels | 189 s, for 31 of 32 generators | 20 s: 40 million × 130 µs on 256 cores | About 100 s for half, by their rate in the first 20 s | Not sampled | | Slower machines: the two starved generators |
| Building the past, before the run | 556 s | 90 s: the processor time that it used, spread over all 524 cores | Every machine ends with the last. | Generators 9, 6, 0, 6, 79%. Old lookup servers 13, 7, 0, 6, 75%. | For four of the nine minutes, under 15 cores were busy in those two roles. | Not traced |
| Making devices, before the run | 396 s | 165 s, likewise on the generators' 256 cores | 392, 395 and 396 s | Generators 22, 19, 0, 22, 37% | Each other, since every device gathers from all of their mirrors | No tail |

The requests' figures leave out the seconds in which their own generator stalled. With those, a lookup's p99 was 844 ms.

| Busy cores | Before the move | At 32,000 labels a second | At 14,000 | Floor at 32,000 |
| --- | ---: | ---: | ---: | ---: |
| Old lookup servers | 51 | 60 | 60 | 6 for both logs |
| New lookup servers | 4.5 | 14 | 18 | |
| Voters | 10 | 30 | 24 | 5 with the sequencers |
| Sequencers and movers | 2 | 7 | 4 | |

### What that chose

- **The move waits,** so its coordination must change before its cost matters.
- **Lookups are both busy and a tail.** At 257 µs they cost eight times their floor, and the slowest 1% is the slow machines' share.
- **The wave's last generator sets its time,** as runs 1 and 2 showed, so its sleepers should be spread.

## f8b6e1d5 on 268 cores

This is [run 4](a-clean-run-at-full-size.md#run-4-clean), after those three changes. It is the whole story, and its hosts took about half as much. The shares are up to the time when 90% had finished.

| Phase | Took | Limit, and how it is counted | Half, 90% and the last | Computing, sending, disk, stolen, idle | What they waited for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| The move | 1,054 s | 100 s by processors, as above. The default pace and the leases allow 1,030 s. | One fence, so no tail | Voters 27, 24, 1, 5, 43%. Sequencers 11, 17, 1, 9, 62%. | The default pace, which it held throughout | |
| The proof of the final head | 11.5 s | 1 s: 2 million at 0.1 ms, a guess at one short proof, on 184 cores | 7.9, 9.0 and 11.5 s | Not measured apart | Old servers read 2.3 GB/s of history meanwhile. | One slower generator |
| The wave | 116.6 s | 6 s on the servers: 2 million × 0.55 ms on 184 cores. The phones' own checks need 47 s at today's 3.4 ms, on the 144 cores that the generators had left. | 106, 108 and 117 s | Old lookup servers 37, 21, 2, 12, 27%. New ones 51, 23, 0, 6, 20%. Generators 50, 19, 0, 5, 26%. | For 35 s, cold history: 7,000 closed a second, and closings were refused for memory. Then 25,000 a second, with batches queued at the new log's servers, which were 14% idle. | A slower generator: it had 11% idle and 15% stolen, and it froze for nine seconds. |
| A lookup | 8.3 ms typically, and 69 for the slowest 1% | 3.9 and 38 ms: a bare TLS exchange of the same size and rate, between the same machines | By generator, the typical wait was 7.9, 13 and 42 ms. | In the move, old lookup servers 31, 24, 0, 10, 34%. New ones 22, 17, 1, 6, 54%. Generators 35, 15, 0, 9, 41%. | Mostly the network and the edge's spacing of packets. In the wave a search spent 1.9 ms in a new server. | Slower generators |
| An update | 0.97 s typically, and 2.3 for the slowest 1% | 0.5 and 1.7 s, as above | | As above | The epoch's end and its head | One that met its label at the fence had a p99 of 4.3 s. |
| The check of all labels | 330 s | 20 s, as above | 323, 326 and 330 s | Old lookup servers 28, 25, 1, 8, 38%. Generators 17, 8, 0, 5, 70%. | Not traced. The old servers sent 3 GB/s of final records. | No tail |

| Busy cores | Before the move | In the move | Late in the wave | Floor in the move |
| --- | ---: | ---: | ---: | ---: |
| Old lookup servers | 45 | 61 | 75 | 6 for both logs |
| New lookup servers | 3.5 | 28 | 58 | |
| Voters | 8 | 31 | 10 | 6 with the sequencers |
| Sequencers and movers | 1.6 | 7 | 3 | |

### What stands in the way

Waits for single requests are now about twice their limits. The cost is not: the move keeps 126 cores busy, for a floor of 12.

| Gap | Measurement | What would close it |
| --- | --- | --- |
| A lookup takes 227 µs, for a floor of 30. | Nearly half of an old server's busy time is the kernel and the tunnel, at 100,000 packets a second. [The rest is flat.](packets-cost-as-much-as-searches.md) | Fewer and larger servers, since packets grow with edges times servers |
| Memory, and not processors, sets the number of old lookup servers. | A third of their time is idle, and each mirrors 17 GB. | A read tier with no mirror, but [trails cost 1.4 to 1.7 times as much](mirror-against-trails.md) at this size |
| The idle time cannot be taken away. | With a fifth idle, [the loss of one server in seven](a-tenth-too-little.md) cost a third of the lookups. | No passing on of searches while time is short |
| A moved label takes 730 µs of voters and sequencers, beyond their use before the move. | [Its parts](what-a-moved-label-costs.md) | Not found |
| The wave's first 35 s are slow, and a sleeper takes 3.4 ms. | Old servers read 58 GB from disk in that time. | Reading history before the seal, and two requests for a sleeper in place of four |

## 874ae8a1 on 268 cores

This is [run 5](a-clean-run-at-full-size.md#run-5-clean-again), with the gate for monitoring. The limits are counted as above, and the shares are over each whole phase. [The run on 500 machines](a-run-on-a-thousand-machines.md#where-the-time-went) has its own table.

| Phase | Took | Limit | Half, 90% and the last | Computing, sending, disk, stolen, idle | What they waited for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| The move | 1,054 s | 100 s by processors, and 1,030 by the default pace | One fence, so no tail | Voters 25, 21, 1, 6, 48%. Old sequencers 16, 18, 0, 6, 60%. | The default pace | |
| The proof of the final head | 12.5 s | 1 s | 7.1, 8.0 and 12.5 s | Not measured apart | Old servers read 3.8 GB/s of history meanwhile. | The one generator that had half of all stalls |
| The wave | 85.9 s | 6 s on the servers, and about 35 for the phones' own checks at 2.9 ms | 82.9, 84.4 and 85.9 s | Old lookup servers 39, 20, 2, 9, 29%. New ones 49, 20, 0, 6, 25%. | Cold history for about 20 s. Then 30,000 closed a second, and we did not find what held them to that. | No tail |
| A lookup | 8.0 ms typically, and 61 for the slowest 1% | 2.9 and 40 ms: the bare exchange | By generator, the p99 with stalls was about 50, 150 and 1,262 ms. | In the move, old lookup servers 29, 21, 0, 11, 38%. New ones 20, 16, 1, 12, 52%. | The network, and the edge's spacing of packets | Slower generators |
| An update | 0.91 s typically, and 2.1 for the slowest 1% | 0.5 and 1.7 s | | As above | The epoch's end and its head | One that met its label at the fence had a p99 of 3.5 s. |
| The check of all labels | 263 s | 20 s | 234, 240 and 263 s | Not sampled | Not traced | That same generator |

The move keeps 115 cores busy: 56 in the old log's lookup servers, 25 in the new one's, 28 in voters and 6 in sequencers. The gaps above stand, but for the wave's slow start, which is now shorter.

## fe30ddbe on 200 cores

This is [the whole story](the-story-on-200-cores.md#the-whole-story-clean-with-a-slow-wave), with fewer machines and [cheaper rounds, packets and leaves](timing-the-gains-of-0.8.0.md). The new lookup servers' machines also ran the sequencers and movers.
The shares are over the whole move, and in the other phases up to the time when 90% had finished. The tunnel is inside the first two.

| Phase | Took | Limit | Half, 90% and the last | Computing, sending, disk, stolen, idle | What they waited for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| The move | 1,178 s | 125 s by the voters' 48 cores, and 1,030 by the default pace | One fence, so no tail | Voters 35, 24, 4, 6, 31% | The default pace until 73%. Then the fullest voters, as their caches fell short. | |
| The proof of the final head | 9.5 s | 1.3 s, on 152 cores | 9.2, 9.4 and 9.5 s | Old lookup servers 35, 23, 5, 10, 27%. Generators 56, 19, 0, 6, 20%. | The generators, which were the busiest. Old servers read 5.5 GB/s of history meanwhile. | No tail |
| The wave | 151.5 s | 7 s on the servers, and about 60 for the phones' own checks at 3.7 ms | 145, 148 and 151.5 s | Old lookup servers 38, 20, 11, 9, 22%. New ones 51, 18, 0, 7, 24%. Generators 49, 15, 0, 7, 29%. | History that three old servers read from slow disks | No tail |
| A lookup | 12.8 ms typically, and 78 for the slowest 1% without stalls | 4.1 and 46 ms: the bare exchange | By generator, the typical wait was 12.4, 15.7 and 30 ms, and the p99 with stalls 73, 819 and 1,163. | In the move, old lookup servers 35, 17, 1, 8, 40%. New ones 26, 16, 1, 9, 47%. Generators 38, 12, 0, 7, 43%. | The network, and the 10 ms that busy servers ask for between packets. A third of the lookups asked both logs. | Slower generators |
| An update | 1.07 s typically, and 2.7 for the slowest 1% | 0.5 and 1.7 s | | As for the move | The epoch's end, and the voters | One that met its label at the fence had a p99 of 5.2 s. |
| The check of all labels | 327 s | 20 s | 310, 321 and 327 s | Old lookup servers 42, 23, 4, 8, 23%. Generators 22, 10, 0, 8, 61%. | The old lookup servers | No tail |

| Busy cores | Has | Before the move | In the move | At its end | In the wave |
| --- | ---: | ---: | ---: | ---: | ---: |
| Old lookup servers | 88 | 35 | 45 | 43 | 49 |
| New lookup servers, sequencers and movers | 64 | 4 | 27 | 37 | 43 |
| Voters | 48 | 7 | 28 | 33 | 10 |
| All | 200 | 46 | 100 | 113 | 102 |

### What stands between this and 128 cores

We stop here. The move's end keeps 113 cores busy, and the hosts withhold about 16 more. So 128 needs a third less work, before any slack, and no single change that we found gives over 4 cores.

| Gap | Measurement | What would close it |
| --- | --- | --- |
| Disks and memory set the old lookup servers' 88 cores. | Each ends with 2.5 GB free on its first volume, and a mirror of 15.6 GB. They are 40% idle. | Machines with more disk for each core, or fewer copies of history than two |
| The wave already lacks cache there. | 45,000 major faults a second, on servers that hold 15.6 GB of mirror for a log that has few searches left | Giving up most of the mirror at the seal, or reading history before it. Neither is built. |
| The wave lacks processors on the new log's servers. | 1.1 ms for a sleeper, while 38 of the voters' 48 cores do nothing | Voters that answer closings, or that share those machines |
| Voters are full at the move's end. | 18,000 major faults a second, and 31% in the kernel | Evicting what is never read again, which [we could not try](voters-on-21-machines.md#what-stands-in-the-way) |
| A search costs what it did. | An old server spends 35 to 42% of its time on proofs, and [no line but the touch has 4% of one](asking-the-kernel-less.md#what-is-left). | Not found |
| Every mirror applies every leaf. | Applying and sweeping take a quarter of an old server. [Doing the hashing once lost.](what-a-mirrored-leaf-costs.md#doing-the-work-once) | Mirrors of part of the tree |
| Fewer packets cost waits. | The typical lookup is now three times its limit. | Fewer edges, or larger servers |
