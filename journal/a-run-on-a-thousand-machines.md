# A run on a thousand machines

## The question

Can 1,000 machines of one core and 4 GiB, generators included, carry the customer's 40 million accounts and load? The target is a lookup p99 of 60 ms through a leader's death, the loss of one machine in twenty, and a tenth of the move.
Nothing had run on more than 91 machines. We could afford one run of about twenty minutes, with the building of the past. The command is at the top of `deploy/fleet/thousand.toml`.

**`thousand.toml` has not run.** Only 500 machines could be had, so `five-hundred.toml` joins its machines in pairs, with two cores each. That halves the servers, and gives each leader a second core.
The reasons and estimates below are the thousand's.

## The layout

| Role | Machines | Why |
| --- | ---: | --- |
| The old log's lookup cells | 8 cells of 64 | No such machine holds a mirror. Every replica asks every other of its cell for each epoch, and a popular label has one holder in each cell, so many narrow cells beat a few wide ones. But each cell is a copy of 135 GB to build, and beyond eight, replicas stop sharing their lookups and misses. |
| The new log's lookup cells | 4 of 12 | They take a tenth of the lookups at the end. **They could not carry the whole move.** |
| Voters | 3 of 19, and 3 of 4 | Their disks and the build set the old log's number. They need about a quarter of their cores. |
| Sequencers, witnesses, movers | 6, 3 and 4 | A leader has its core to itself. |
| Generators | 358 | Each makes 571 lookups a second, as in the hundred's second run. Eight make only syncs, updates and monitoring. |

There are 256 partitions, as at any size, so a lookup replica has four. There is no mirror for the fleet, since a cell of 358 would have gathered each device's paths from all of them.
The lookup cells build the past and serve the making of devices, which saves the generators' memory and disks too.

The move goes at 10,000 labels a second, a quarter of the default. We estimate the leader at 0.7 to 0.9 of its core there. Following the top took an old lookup replica about 9% of its time at 8,000, and grows with the whole pace.

**The twentieth is a rack, and not a random draw.** It is every twentieth of the servers' machines, 32 in all, and no generator. Their nodes are frozen for 40 s, so callers meet silence and no reset, and then restart with cold files.
That never takes two of a partition's three voters. A random twentieth would do so about one time in six (calculated: 23 ranges and two sets of sequencers, at 0.7% each). That log would then sign nothing until one came back.

## What does not shrink with more machines

| Cost | Size at a thousand | Change |
| --- | --- | --- |
| Updates' calls to the leader | Each replica takes six a second, so none shared a call: 3,000 a second | Replicas space their calls, to 500 a second in all. An update waits half a second longer on average. |
| Raft's reads for leases | Back to back, at four calls each: about 800 a second | Above 100 servers the leader rests up to 20 ms between reads. Only a lookup that needs the leader's word waits for that. |
| A popular label's first holder | An edge remembered 256 labels, so that holder got up to a 256th of all lookups besides its share | It remembers 16 for each server. In a model of 448 servers, a range's holders differed by 1.26 of a server's mean load, and now by 0.30. |
| A label's first lookup | A call for each key, with no other to share its packets | [Replicas fill their caches.](filling-the-trails.md) |
| The top | Two calls a second for each other replica of the cell, and hashing every new leaf | None. It chose the cells' width and the pace. |
| Edges' connections | 200,000, each with about one lookup a second, and replaced every 37 s | None. Every lookup has its own packets. |

The first two sizes are calculated. They rest on the hundred's leader, whose machine spent about 350 µs on a call. Their changes do nothing at that size, so **no rehearsal tests them.**

## What the fleet needed

| Step | It would have | Now |
| --- | --- | --- |
| The barrier | Had 2,000 polls a second on one generator, throughout the load, each quadratic in the machines | Holds each call for 15 s |
| The log tree | Had 32 senders for 569 replicas, for about seven minutes (calculated) | Has up to 512, with shorter runs, and on the generators. The hundred's whole build fell from 143 s to 100, on other machines. |
| Building trees | Given a voter several partitions, and most lookup replicas none | Gives each to the least busy holder |
| Phones' past heads | Asked one label's holders for 700,000 proofs | 128 draws for each of many shards |
| The end of the load | Had every shard poll every other's label | The first watches all, and they watch it |
| The check of heads | Asked one replica for all shards | Each shard starts at another. |
| A lost generator | Held the servers' reports of their faults for a day | Costs its own report, and `--stragglers` |

`run.sh` also signalled helpers that had ended long before. In a rehearsal with a hundred scripts on one machine, their numbers had gone to other processes, which it killed.

## Rehearsals

All had a thousandth of the accounts, on five cores of a busy machine, so they test the steps and not the waits.

| Machines | Result |
| --- | --- |
| 100, as `hundred.toml` | It ran through with no miss. [Real machines](a-hundred-small-machines.md) followed. |
| 400, of them 300 servers | **The build failed.** Every machine dialled all 192 builders at once, and the first in the list stayed out of reach for a minute. Each job now calls 32 at a time, from a random start. |
| 260, with 128 builders | **The build still stuck,** at 28%. Handshakes took longer than a dial's 3 s, and each listener had 4,096 abandoned ones queued. A process had a fiftieth of a core. A whole core should clear a thousand callers' handshakes within one limit (calculated). |
| 260, with 64 builders and no generator in the build: two cells of 64, and 100 shards | It ran through both faults to a merged report, with no violation. The cores were full, so 6% of the lookups were missed. |

With one of seven generators killed under load, the others' reports and the faults were merged, and the report said that a shard was missing.

No rehearsal ran 300 servers. The most were 160.

## The run: 500 machines carry the load, and miss the tail

    deploy/fleet/run.sh --faults 3m30s:old-leader:20s,5m30s:twentieth:40s --stragglers 90s deploy/fleet/five-hundred.toml $I data results \
        move --move-to 10 --move-rate 10000 --warm 90s --calm 30s --monitor-turn 60s --sync-shards 6 --check-share 0.01 --stall-limit 2m --seed 104001000

No more than 500 machines could be had. Half the load on 500 of one core would only have repeated the rehearsal, so we took two cores each and the whole load. 325 were servers, with seven lookup cells of 32, and 175 were generators.
Every node ran 09320ac9, unpatched. The build took 183 s, the devices and the caches 106 s, and the whole 386 core-hours. It ran once, and ended by itself.

**There was no violation in 93 million lookups, or in the final check of 1.4 million labels. The p99 of 60 ms was missed by far, and the run was not clean.** A bare TLS exchange between the same machines had a median of 3.5 ms and a p99 of 33.

| | Lookups missed | Their p99, ms | Updates missed |
| --- | ---: | ---: | ---: |
| The whole run | 528,480 of 93.2 million, or 0.57% | 901 | 852 of 1.4 million |
| Outside faults and generators' stalls | 101,624 of 63.3 million, or 0.16% | 131 | 1 |
| The old leader's death, which stopped writes for 2.2 s | 4,114 | 463 | 0 |
| The loss of 16 machines | 344,193, or nearly 3% while they were away | 1,008 | 846 |

The median was 10 ms. The move held its 10,000 labels a second. Every call of `Monitor` finished, with a p99 of 13 s, and one of 50 s for those that ended just after the lost machines' return.

### What we had feared, and what happened

We had feared the costs that grow with the whole, and none of them was the limit. The old leader's machine was 0.9 busy of two cores, with 635 open files. Following the top took 9% of a lookup replica's process.

**The limit is that a range's holders fail together.** Each cell cuts the partitions alike, so a label's seven holders have the same labels, and each has warm trails for only its own seventh of them.
The servers that missed most were always such a set: replicas 17, 49, 81, 113, 145, 177 and 209 at one time, and 14, 46, 78, 110 and 206 at another. Meanwhile the tier as a whole was a third idle.

- The twentieth took two of one range's seven. Each of the five others then had two fifths more lookups, all with cold trails. Those five refused lookups and updates for over a minute.
- With no fault, one machine that its host starves does the same. We infer that, since the report has no time withheld for single machines in those seconds. Reading trails took 23% of one such server's process, against 9% in a calm one.
- Edges then hedge to the other holders, whose trails for that label are cold too, so the cure feeds the disease.

Cells that each cut the partitions differently would spread a lost replica's load over dozens of others, as lookup servers' random shares do. A second holder could also keep the trails, since the caches were only 38% full. We had no time to try either.

**Generators were the other half of the tail.** They lagged by over 100 ms in 6.5% of their seconds, and twelve of the 175 had over half of those. They never sent 79,082 lookups. On average they were only two fifths busy.

### Where the time went

| Phase | Took | Limit, and how it is counted | Half, 90% and the last | Computing, sending, disk, stolen, idle | What they waited for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| A lookup | 10.4 ms typically, and 131 for the slowest 1% outside stalls and faults | 3.5 and 33 ms: the bare exchange | Not kept for each generator | In the move, old lookup cells 23, 31, 0, 15, 31%. New ones 16, 20, 0, 13, 52%. | A turn in a full server. 15% of searches called another server. | One range of holders at a time, and slower generators |
| An update | 1.1 s typically, and 3.3 for the slowest 1% | 0.5 and 1.7 s: the epoch's end | | Old sequencers 12, 24, 0, 9, 55% | The spacing of submits, the epoch and its head | The full range, in the loss of a twentieth |
| A tenth of the move | About 400 s | 400 s at the pace that we chose | One fence, so no tail | Old voters 6, 12, 0, 17, 66% | The pace | |
| The check of 1.4 million labels | 17.6 s | 0.5 s: 130 µs each on 350 cores | 11.0, 12.8 and 17.6 s | Not sampled | | One slower generator |

A lookup cost the old log's cells 1.2 ms of a core, where [14 large mirrors](where-the-time-goes.md) take 0.23 and the floor is 0.03. Over half of that is the kernel and the tunnel, since an edge sends each server five lookups a second and none shares a packet.
So many small machines are the dearest way to carry this load: 289 busy cores at a quarter of the pace, against 126.

## What is left

- A node's listener works through handshakes that their callers have given up, so a starved one need never recover.
- At a cold start every replica and witness compares erasures with every other, which is 400,000 connections here. One refilled peer would do. The nodes of our last rehearsal took 80 s to start, and we did not find how much of that this was.
- Every mover asks every server for its state in each period.
- A machine that is lost before the load ends the run, after half an hour.
