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
