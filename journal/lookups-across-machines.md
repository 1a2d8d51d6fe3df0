# A lookup across machines

## The problem

[At full size](full-size.md), proving was only a quarter of a replica's time, and about 30% of each machine
went to the network outside the process. To see why, we ran one cell of eight on separate machines,
with 200,000 accounts and 1.4 million heads, so that all was in memory. Each row is one run of 0.1.0's lookup.

| Lookups a second | The replicas' machines | For each lookup | Of that, in the replicas |
| ---: | ---: | ---: | ---: |
| 3,991 | 4.87 cores | 1,220 µs | 554 µs |
| 9,997 | 7.57 | 757 | 387 |
| 10,045, without the compact encoding | 7.41 | 738 | 366 |

The same lookup takes 55 to 140 µs on [one core](one-core.md). So most of the cost was packets, system
calls and waking threads, and much of it did not grow with the load. We went for the packets first, and
for the bytes once a full-size run showed that they mattered too.

Unless it says separate machines, a figure below is from eight cores of a shared 32-core machine, with one
cell of eight and the generator on them, and 80,000 accounts. Its waits are noisy. To load the replicas
beyond what one generator can verify, some runs added searches of the same mix whose replies were
dropped. We call those *padded*. The padding was never committed.

## Fewer packets

| Option | Verdict |
| --- | --- |
| HTTP/1.1 pipelining | Not built. Replies go in order, so a search that waits for a disk or a mate holds up the rest. |
| HTTP/2 | Not built. It would mean leaving fasthttp, and [`net/http`](transports.md) alone cost twice as much. |
| An edge that gathers searches into batches | Not built. A batch has one token and one head, ends with its slowest item, and waits in the bulk lane. |
| The nodes' own frames, on the public port | Chosen: [the pipeline](../docs/client.md#verifying-servers). Its framing, heartbeats and redialling were there already. |

Sharing a connection does not by itself share packets, since searches arrive apart. Three waits do. The
edge gathers for half the time that answers take, a replica holds an answer for up to 2 ms while others are
in progress, and calls to mates leave together once a beat. A lookup that comes alone meets none of them.

We also let the cache of mates' paths answer in part. It had been of use only within one head, though a new
head changes just the last few entries of the frontier. We did not measure that step alone.

On separate machines, with 400,000 accounts and about 16,000 lookups a second, an early build gave these,
one run each. The generators were late in all of them, by 11 to 336 ms at p99, so the tails say little.

| | Machines' µs a lookup | In the replicas | p50 | Missed |
| --- | ---: | ---: | ---: | ---: |
| Before | 681 | 343 | 7.9 ms | 7,449 |
| Pipeline and beats | 476 | 309 | 12.8 ms | 32 |
| The same, without the compact encoding | 466 | 288 | 11.4 ms | 0 |
| With no gathering at the edge | 530 | 317 | 10.2 ms | 12,230 |
| With half the beat | 581 | 323 | 9.3 ms | 861 |

The settings of the last two were not kept, and we have them only from the runs' names. Three more runs gave
no report, among them the one of beats without the pipeline, so we cannot say how the gain divides.

**The price is the median.** A busy cell of eight adds about 5 ms to it, for 30% less of its machines.
On loopback, where a packet is cheap, the processor time hardly moves. At 6,000 lookups a second:

| Three runs each, alternately | Servers' cores | p50, ms | p99, ms | Bytes a reply |
| --- | --- | --- | --- | --- |
| c9b4638 | 3.79, 3.91, 3.88 | 4.0, 6.8, 9.3 | 52, 125, 205 | 7,795, 7,791, 7,588 |
| f556370, with all that follows | 3.77, 3.70, 3.81 | 8.7, 11.4, 7.9 | 57, 66, 30 | 1,701, 1,702, 1,665 |

## Fewer bytes

From the rows without the compact encoding we concluded that bytes were cheap. At full size a compact reply
was 13.3 kB, and the network took 0.9 core of each machine. Snappy already removes nearly all the repeats within
one reply. What is left repeats *between* replies: the upper levels of each frontier entry's tree, the log's proof,
and everything about a popular label.

| Option | Verdict |
| --- | --- |
| A compressor with a window of megabytes | Not built. It would try every byte of data that is random but for repeats of exactly 32. |
| The edge says which nodes it holds | Not built. That is another proof format, and state in the verifier. |
| A table of hashes at each end of a connection | Chosen: packing (02cedda). The verifier still sees the draft's bytes. It leaked, and [the short form](short-form.md) replaced it. |

A hash picks its own slot, so the table needs no index, and the receiver no instructions. The sender only ever
names a slot that it has filled, so it can drop its table unannounced when a connection goes quiet. Where the
hashes lie is a hint from `kt`, and a wrong hint costs only bytes. Answers to mates are packed the same way.

| Padded to 14,400 a second, three runs each | Bytes a reply | Servers' cores | Generator's seconds in 15 |
| --- | --- | --- | --- |
| Compact | 8,503, 8,613, 8,512 | 5.06, 5.13, 5.14 | 29.0, 29.2, 29.6 |
| Packed | 1,749, 1,751, 1,734 | 4.99, 5.09, 5.09 | 31.1, 31.3, 31.7 |

All that the replicas wrote fell from about 150 to 50 MB a second. Packing takes twice Snappy's time, mostly
waiting for memory, and the shorter writes pay that back. Huge pages for the table changed nothing in one pair of runs
(5.5% of the replica against 5.7%), though we did not confirm that the kernel granted them. We tried no other size of table.

**At full size it did less than we hoped.** It took 59% out of the old log's replies and 65% out of the new log's,
counted from their plain lengths, for 6% of a replica. But with both logs on the same machines, at 100,000 lookups
a second, the network still took 0.95 core of each, for 8,000 packets a second each way. So we were wrong
a second time, in blaming bytes alone. A busy replica makes 1,000 calls a second and serves as many, whatever it carries.

We then ran it both ways on separate machines: 134e493, and the same with `Tables` set to zero in the gateway and the node. One cell
of eight held 4 million accounts and all the heads, under 28,500 lookups a second. The builds took turns.

| | Bytes a reply | Replicas' and sequencers' machines, cores | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Packed | 4,084, 4,623, 4,527 | 14.8, 15.6, 16.0 | 12.7, 13.6, 15.2 | 37, 41, 49 |
| Compact only | 11,883, 12,436 | 14.0, 15.7 | 13.3, 13.4 | 40, 39 |

A third run without packing does not count, as one of its shards started late. **Packing saves no processor time, and may cost 5%.**
We keep it for the bytes alone: at 200,000 lookups a second they are 7 Gbit/s in place of 19.

## Less proving

A search at one head makes the same lookups whichever head the phone holds, so a popular label's prefix
proofs are now made once (97c0e4d). Whole replies would seldom be reused, since phones hold many different heads.
The cache's key is the plan itself, with each tree named by its root, so nothing in it can be out of date.

| Padded to 18,000 a second, three runs each | In `Prover.Search`, s | All of the replicas, s | p50, ms |
| --- | --- | --- | --- |
| Without | 13.0, 11.9, 12.8 | 39.1, 33.2, 35.3 | 492, 22, 20 |
| With | 11.3, 11.0, 10.4 | 34.2, 33.3, 33.1 | 17, 19, 16 |

The first run without it was overloaded. We had expected 10% of the replica, and got nearer 3%, which is within
the noise of the total. We kept it for the steady gain in the first column, and because a hit waits for no mate.

**A cache of parent hashes in the verifier lost** (cd108bb, removed in 25bdc6f). Replies climb through the same nodes,
so it looked certain. But a SHA-256 of two children is cheaper than finding them in memory that has gone cold.

| Slots | Prefix proofs' share of the generator, three runs |
| ---: | --- |
| None | 12.4, 13.6, 12.8% |
| 512 | 16.5, 16.0, 15.2% |
| 4,096 | 16.4, 17.5, 16.6% |

A third of the generator is VRF checks that it has not made before, and we found nothing to take from that.

## What the tests and profiles found

- **A caller that did not read could exceed the gateway's memory.** A reply that waited for its connection's lock had
  left admission and was not yet counted as unsent. The test saw 3.2 MB held under a limit of 2.
- **A search took its place before its token was checked**, which is not so over HTTP. One connection with no token could
  have kept the places full. The check now runs on the connection's reader.
- **A silent mate was tried afresh each time that its suspicion ran out**, and lookups waited 75 ms to learn
  that it was still gone. In the simulator, 33 did in six seconds. Now one unawaited call at a time probes it, and none do.
- **Shared pools of buffers grow to their largest user.** A full-size replica held 0.37 GB that way, as every search
  came to own a batch's buffer. Each operation and connection now has its own pool. We have no figure from after.

## What a later reading found

- **Refusals waited too, and needed no token.** A connection that sent empty searches and read nothing held 256 KiB, which
  admission counted. By arithmetic, a thousand of them would have had a replica of 2 GiB refuse nearly every search. A connection
  now gets 4 KiB until a search is admitted, and while the gateway's budget is all unsent (5e467f1).
- **The table kept erased values.** We had packed a reply's opening and value along with its ladder, so they stayed in memory until
  their slots were reused, though no reply could be made from them. They now travel whole (b8a9572). The figures above are from before that.
  In `drill steady` with 20,000 accounts, one replica and 1,500 lookups a second, three seeds gave 1,132, 1,097 and 1,128 bytes
  a reply before, and 1,187, 1,188 and 1,229 after.

## Left undone

- Two mates exchange four messages a beat, on two connections. If each answer carried the next request there would be two.
- An edge that does not know the placement has its searches passed on one by one, with no beat. We did not measure that.
- A replica refuses searches beyond 512 in progress, even for a moment. That is the likely cause of the 0.04% that were refused
  at 200,000 a second on machines that were 60% busy. A higher limit costs memory, and we did not try one.
