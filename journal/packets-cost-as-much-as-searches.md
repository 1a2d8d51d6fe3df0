# Packets cost as much as searches

## The problem

At full size the lookup servers take 240 to 500 µs for a lookup, against a floor of 30. The aim was to halve that. **We did not.** We nearly halved the packets, which by our estimate
saves an old log's server about a seventh of its machine, and we found no large cost in the rest. That estimate has not been checked at full size.

## Where the time goes

This is a healthy server of the old log in [the third run](a-clean-run-at-full-size.md), with 6% moved. It answered 23,000 searches a second of 4.9 kB each, with 5.5 busy cores, or 240 µs for each. The profile is of the whole machine.

| Part | Share |
| --- | ---: |
| The tunnel and its kernel threads | 17% |
| Reads and writes of sockets, and TLS | 9% |
| Go's scheduler, stacks and collector | 7% |
| Framing, admission, routing and the lease | 17% |
| Reading the record, and finding its leaves | 10% |
| Reading and hashing paths | 18% |
| The rest of the prover | 7% |
| Absent labels' VRF proofs, and owners' tokens | 4% |
| Syncs and monitoring | 4% |
| Epochs and sweeps | 7% |

No function of ours has 5%, and the largest only waits for memory. The `madvise` calls and the edges' tops, which took 7% each in the first run, are gone from it.

**The kernel's counters showed what the profile did not.** Such a server had 12,000 packets a second each way, and 2.0 cores in the kernel. A server of the new log had 5,000 each way for 4,200 searches, and 1.4 cores.
Most of that is the network, so a packet and its answer cost about 120 µs, nearly as much as a search. Thirty-two edges that each send every 6 ms would make only 5,300. By the counts of allocations, the rest were:

- **Edges that sent about every 4 ms.** They waited for three of their quickest round trips, and the quickest is far below the usual.
- **Answers that had waited for the fence,** which were one in eight. Each left alone, and two answers in a row also draw a bare acknowledgement.
- **The fence's own rounds,** up to 1,500 calls a second from each server.

## What each change gains

`BenchmarkPipelinePackets` counts the kernel's segments in both directions. The server is about a millisecond away, and one search in eight waits for 3 ms. The builds ran alternately on a busy machine.

| Packets for each search | 550 searches a second | 1,100 | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Before | 1.24, 1.31, 1.45 | 0.55, 0.73, 0.87 | 3.8 to 5.9 | 9 to 12 |
| An answer that waited leaves with the next packet's, alone | 1.33, 1.33 | 0.61, 0.85 | 3.7 to 4.7 | 11 to 15 |
| Six round trips between packets, alone | 0.80, 0.80 | 0.49, 0.51 | 6.3 to 6.9 | 12 to 14 |
| Both | 0.63 to 0.69 | 0.32 to 0.33 | 6.1 to 6.8 | 14 to 16 |

The ride gains nothing by itself, since packets that are 3 ms apart mostly took such an answer already. It needs another call of its packet to have been answered, and the packet to have closely followed another.
So a caller that sends nothing until it has its answer never waits for a ride.

| Other changes | By itself |
| --- | --- |
| A server asks for the fence every 4 ms at most, in place of 2 | Up to 750 fewer calls a second for each server, and 10,000 for all the voters (calculated). It adds 1 ms to the mean wait for a round, which the ride mostly hides. |
| Sockets and the clock use raw system calls | Switches of thread fell from 1.0 to 0.3 for each search, and the runtime's monitor from 4.3 µs to 0.3, of 150. The total was within the noise. |
| A new worker grows its stack before its first search | 3.1 µs became 0.7. |
| Tickets skip changes of nothing, and writes seldom move their deadline | About 1% by the full-size profile. We could not measure it. |
| An edge hedges after 15 ms at least, in place of 10 | In a model of the hedge's timer, the ride raised hedges from 0.3% of searches to 2.4%. They are now 0.2%. |

**The fence's rounds are as safe as before.** A lookup is still served only by a round that began after it arrived, and the gap is only the rest between rounds.

All but the last then ran on one real lookup server of eight cores, with a million versions and three voters. Thirty-two real transports called it through a relay that adds 0.8 ms, and one search in eight needed the fence.
The machine was busy. These packets are the relay's reads, and the time is the server's process alone, on loopback, where a packet is several times cheaper than in a tunnel.

| Searches a second | | Packets a search | µs a search | p50, ms | p99, ms |
| ---: | --- | --- | --- | --- | --- |
| 8,000 | Before | 1.59, 1.63, 1.62 | 217, 175, 177 | 2.7 to 3.0 | 7 to 11 |
| | After | 1.18, 1.19 | 184, 166 | 4.6 to 5.0 | 13 to 14 |
| 23,000 | Before | 0.85, 0.89, 0.90 | 113, 118, 102 | 3.7 to 3.9 | 8 to 13 |
| | After | 0.49, 0.49 | 114, 106 | 5.4 | 14 |

We lost the third run of the new code to a slip of our own. At 55,000 a second both builds were full, at 85 to 90 µs. `bench overload edge` kept 93% and 101% of its capacity before, and 97% and 94% after.

**So on loopback the gain in time is within the noise, and the price is 2 ms at the median and 4 at the p99.** The gain is in the kernel and the tunnel, at about 60 µs for each packet.

A run at a quarter of the size then had these changes, with eight edges and seven servers of both logs. Each server had 3,100 to 3,800 packets a second each way, and 0.8 to 0.9 cores in the kernel.
Its layout differs too much to give the gain. Half of its searches needed the fence early in the move, and the lookups' p50 was 11 to 17 ms, against 11 at full size. Some of that is the ride.

## What did not pay

| Try | Result |
| --- | --- |
| One poll of the network for each half millisecond of the clock, in place of each core's work (bcb50bfc) | 99 and 101 µs against 114 and 106 at 23,000 a second, and no clear gain when full. But in the scheduler's test, epochs came up to 2.5 s late beside a flood. We think that the polls are also what keeps upkeep, which holds no core, from overfilling the processors. |
| Profile-guided compilation | 140 against 148 µs in one pair, for four core-minutes of each build |
| Fuller packets, to warm the processor's caches | One edge in place of 32, with the same load, took a search from 136 µs to 111. That bounds what any loop for each core could gain on loopback. |
| Huge pages for a mirror on tmpfs | With `huge=within_size`, writing, first reading and freeing a megabyte took 0.3 ms in place of 1.1, and eight random reads 450 ns in place of 700. [A whole server](a-lookup-server-that-fits.md) had shown no gain for searches, so we did not repeat that. |

## A test that had passed by 2 ms

With the longer gap, a simulated owner missed another device's update. The gap had only shifted the test's steps, so that its monitoring now came 198 ms after a head.
A lookup server with no head of its own asks a replica to name one for a batch, and gave the batch's least size. The replica took that for a head which a phone holds, and for 200 ms after each head it then names the one before.
Any other server answers a batch at its latest. The server now gives the size only if the first answer is too small.

## What stands in the way

- **Packets grow with edges times servers, and not with the load.** Thirty-two edges and 23 servers make 736 connections of 350 searches a second. Lookup servers that serve both logs, or fewer and larger edges, save more than any tuning that is left.
- **The proof is 35% of the machine, and flat.** It makes about ten dependent rounds of cache misses and a hundred hashes. Touching a whole packet's memory together could save a third of it at most (calculated).
- **Most of an answer's bytes are siblings that changed between the frontier's entries** (calculated). A move changes 15 levels in each second, and an edge's newest top has 13.
- The edge's own time, plain HTTPS and a waiting update's 16 KiB are unchanged, apart from the raw system calls.
