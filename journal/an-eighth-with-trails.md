# An eighth of the grown log, with trails

## The question

[Without trails](an-eighth-of-the-grown-log.md), fifteen voters of two cores answered 85 of 12,500 lookups a second. Can they now answer 25,000 at a p99 of 60 ms, lose a machine, and climb out of a power cut?
One machine cannot show that, since each replica's 27 GB of files must be four times its memory, on a disk of its own. A bare exchange between these 24 machines had a p99 of 33 ms.

**No. They answer about 22,000, and almost no monitoring.** They do not collapse, and neither run had a violation. Each is a single run of `deploy/fleet/grown-eighth.toml`, and the second began from the first one's files and lists of hot trails.

| | 20d11c79 | f8f7d1b9 | Goal |
| --- | ---: | ---: | ---: |
| Answered a second, after one minute | 16,700 | 21,000 | 25,000 |
| After three minutes | 18,000 | 22,500 | 25,000 |
| The median wait then, ms | 176 | 70 | a p99 of 60 |
| Answered in the best stage of two minutes | 21,200, from minute 7 | 22,500, from minute 2 | 25,000 |
| With one machine dead | 15,000 to 18,000 | 18,000 to 19,500 | 25,000 |
| That machine is ready after its restart, s | 28 | 37 | 30 |
| After a power cut of all replicas: all are ready, s | | 19.5 | |
| Half of the lookups are answered, s | | 21 | 60 |
| All of them | | Never. It was back at 21,000 after 55 s. | 600 |
| Calls of `Monitor` that finished a second, of 159 | 0 | 0 or 1 | All |

The power cut also took the files out of the system's cache. The first run was stopped at its stage of 20,000 updates a second, where the updates' p99 was 15 s.

## Every replica cached every label

In the first run a cache was full after four minutes, and a third of the lookups still missed. The Zipf law gives 23% by then. A replica had missed on 151,000 lookups, where its own labels would give about 100,000, and a third of all its holders' traffic at random would give 137,000.

We had believed that a label goes to one holder. The edge does list the same one first, but it took the next whenever that had lately been 3 to 30% quicker, or the first one's window was full.
A miss waits for its peers, so the waits are noisy, and the choice was a coin's. That tripled the trails and the fronts that each replica needs. More misses make longer queues, and those make the choice noisier still.

| Option | Verdict |
| --- | --- |
| A replica caches only the labels for which it is first | Not built. Every stray lookup would miss, and a dead holder's labels would miss until it came back. |
| Prefer another window only if it has not been full lately | Not built. The choice by waits would remain. |
| **A lookup stays with its first holder until that takes 40 ms more than four times as long as the others** | Kept, where the servers say that they cache trails. It is the rule by which holders already spill to other servers. The most popular labels are cached everywhere, and go by waits as before. |

A hedge now waits 40 ms too, since at 15 ms it would repeat each miss at a holder that must also miss.
The second run has this, [cheaper misses](stripes.md#what-a-keeper-sends) and cheaper packets together, and **we have no figure for this change alone.** At 70 s, 37% of its lookups missed, which is the law's 36%. We took no later sample before the faults.

## What stands in the way

These are from the second run, at 70 s, on two replicas.

| A machine's two cores | Share |
| --- | ---: |
| The replica | 60% |
| The test network's tunnel, and its kernel workers | 18% |
| Idle, although lookups were queued | 19% |

| The replica's 710 µs for each lookup, with all its other work | µs |
| --- | ---: |
| Keeping: its peers' misses and monitoring | 143 |
| Its own misses: calls, decoding, storing and hashing | about 100 |
| Sockets and TLS | about 110 |
| The top, the trails and writing the proof | about 110 |
| The label's record | 48 |
| Updates, monitoring, the scrub, the runtime and the rest | about 200 |

1. **A miss costs about three hits,** and the law's tail is so long that a fifth of the lookups miss for many minutes.
2. **One range is hotter than the rest.** The three holders of the third range had half of the lookups that edges shed, and two of them led in the first run too. We think that it has the most popular label, which is 2.7% of the lookups and has the longest answer, but did not check. Only a label's holders can answer for it.
3. **We do not know why a fifth of each machine is idle.** Lookups held their turns twice as long as they computed, and the disk explains 1%. Some thread was waiting for a core 55% of the time, so the replica's two threads may often be queued behind the tunnel while the other core sleeps. Using that time would about close the gap for lookups.
4. **Monitoring starves.** It has a tenth of the turns, but a call needs several rounds and most rounds are refused, so nearly none finishes and that tenth is wasted. It would need about 0.2 cores of each replica.

From that we estimated that this load needs about a third more than these machines have. **A third run showed that the estimate was too low.**

## Half of the lookups fill the machines too

We ran 40a4e062 on the same files at 12,500 lookups a second, with the usual updates and monitoring, expecting to find a rate that holds 60 ms. There was no violation.

| From | Lookups answered a second | Their median wait, ms | Busy cores, of 30 |
| --- | ---: | ---: | ---: |
| 0 s | 11,810 | 33 | 22.1 |
| 120 s | 12,227 | 25 | 22.7 |
| 240 s, outside the loss of a machine | 12,347 | 31 | 23.6 |

Monitoring took all the time that the lookups gave up, and over 1% of them were still refused. The replicas answered 2.6 million of its questions, and yet at most one call a second finished in the last half of the run.
The report's stages show more, but they count a call when it was scheduled, and those finished once the load had ended. So about 60 ms for each call was not enough, where we had guessed 20, though a backlog that wastes its work may explain that.
A device has missed six versions on average and up to 1,500, and each needs paths that no cache has.
**So no rate of lookups has been shown to hold 60 ms in a grown log,** and monitoring may cost as much there as lookups. We did not run the whole grown log, since its eighth had failed.

## Refusing misses first

The plan was that a cold tier serves its hits and refuses its misses. It does so only once too many wait for peers. When processors are short, the edge's window sheds both alike, since nobody knows a miss before the search has read its record, the top and the cache.
By then it has cost about 60% of a hit. With 60% hits, a miss worth three hits and 78% of the capacity needed, refusing misses would answer 83% in place of 75%, and the cache would fill more slowly. We did not build it.

The list of hot trails is fetched with idle time, so after the power cut one replica had fetched 1,024 of its 262,144 in the first minute. Its misses warmed it instead.

## A lookup's cost on one machine

This is [the earlier comparison](trails-that-check-themselves.md#on-an-idle-machine) again, alternately, with the seed 90500400. A first pair of runs timed out on a host that withheld a fifth to a third of the time, so there are two of each.

| | a4ed8516 | 5a4ce24b |
| --- | --- | --- |
| Servers' cores | 5.42, 5.85 | 2.42, 2.55 |
| Lookups' p99, ms | 22, 30 | 17, 18 |
| Bytes for a lookup | 12,600 | 7,400 |
| The edge's µs for a lookup | 103, 116 | 103, 109 |

**The ratio is 0.44, for a target of 0.25.** It was 0.66. This drill has one cell that fits its memory, so stripes and the edge's choice play no part, and most of the gain is probably from the cheaper packets.
The run starts cold, and idle nodes take 0.3 of the 2.5 cores. A warm profile at 2,000 lookups a second for each replica is flat: 20 µs to write packets, 16 in the top, 19 for the ladder and the record, 9 each for the trails and the proof, and 10 for the scrub, which does not grow with the load.
The target allows 94 µs for everything. Nothing here made the answers shorter: one takes 11 kB in the grown log.

## A fourth run

[Long requests now keep their place](long-requests-keep-their-place.md), which in the simulation lets most begun calls of `Monitor` finish. The simulation never fell to none, as these machines did.
So we ask them again, at 12,500 lookups a second: does monitoring now finish, and do the lookups hold 60 ms beside it?

**No to both.** We ran bcbf0b23 twice on new machines, first on new files and then again on those, as the third run had been. Neither had a violation.

| | 40a4e062, again on old files | bcbf0b23, new files | bcbf0b23, again on those |
| --- | ---: | ---: | ---: |
| Lookups missed outside stalls and faults | 3.5% | 12% | 4.7% |
| Their median wait, ms | 29 | 72 | 59 |
| Updates' p99, s | 4.0 | 14 | 6.9 |
| Calls of `Monitor` that finished a second under load, of 159 | 0 or 1 | 0 | 0 or 1 |
| Replicas' time that the hosts took | 5 to 7% | Not noted | 13% |

So the queue that the simulation blamed was not the cause here, or not the only one. The machines differed, so this does not show that the change made lookups worse, though it may have.
**It now has a known cost and no gain on real machines.** Time it alternately with its parent before keeping it.
The three holders of the third range again had most of the refusals, 170,000 of the 233,000 that edges shed in the first of these runs.
