# The whole story, on 234 cores

## The problem

No release since 0.2.0 had gone through the move, the seal and two million sleepers at full size. We planned a clean run on at most 244 cores, and then smaller
clusters. Machines were not to be had for the first fifty minutes that we asked, and nine of the 91 never came. So there was one run, and the new log had six replicas where we wanted nine.

It ran 42b8baf on the lookup servers, and 67fa999 elsewhere, which differs only in the lookup servers' heap. One lookup server came back from its fault with the code of ead4e2c.
[Performance](../docs/performance.md) has the figures. **No promise was broken and nothing collapsed, but it was not clean:** the wave took 538 s against 120, and 0.65% of its lookups were missed.
Release 0.3.0 had closed 59% after 12 minutes and missed 30%, and 0.2.0 had taken 276 s on 384 cores under a lighter load.

The final check of the labels took over ten minutes on most shards. It needs only lookup servers, so we stopped the old log's replicas part way through it.

## The move

Ten seconds of one old lookup server, at 4% moved and about 20,000 searches a second:

| | Cores |
| --- | ---: |
| Proving, which is about 90 µs a search, from 115 to 155 | 1.9 |
| Applying epochs, a third of it in moving lists to fresh memory | 0.7 |
| The rest of the process | 1.6 |
| Tunnels | 1.4 |

The replicas of the old log took 0.4 core each, tunnels included, where both logs had taken 1.7. So owners are off the voters, and one core each should do, though we have not tried it.

The new log's six replicas were 70 to 95% busy from the middle on, in equal parts VRF proofs, applying and merging. The move fell from 40,000 labels a second to 25,000 and
then below 20,000, which is what it should do, and lookups did not notice. Updates did: their p99 rose from 2.6 to 3.2 s.

Nearly all the lookups missed in the move were refused as behind, in its first half. We guess that a slow machine took longer over an epoch than a lookup near the fence will wait. So a server now
applies on half of its cores and not a quarter (ead4e2c). On the one server that ran it, in the new log, we could see neither gain nor harm.

## The wave

| Cores of the processes, mean | The load alone, just after | With the wave |
| --- | ---: | ---: |
| Old lookup servers | 27 | 42 |
| New lookup servers | 31 | 41 |
| All replicas | 4 | 9 |

Single lookup machines were 65 to 90% busy when we looked, tunnels included. On an old one, 37% of the process read the past, and more of that went to tiles than to the table. The disk answered 7,500 reads a second and nobody waited for it.

## Wrong guesses

- **We expected a sleeper to cost 4.2 ms. It cost 8.** The tree is deeper than any that we had measured it on, and the machines are slower.
- **We took the load after a seal to be cheap, again.** The new log answered 320,000 searches a second for 200,000 lookups, we think because phones that meet the seal also read
  the record of the final head. We had judged [answering with the seal](lookups-in-a-sealed-log.md) to be worth 5 cores, and it would add to that side.
- **We expected the sleepers to take whatever was idle.** On average a quarter of the lookup machines' time was not used. A label has two holders, the slowest machines refused
  while others had room, and a shard's sleepers wait for the slowest.
- **We took the refusals for memory in [the scale model](scale-model.md) for an artefact of its small reserves.** They were two thirds of the misses here too. The model also gave 358 s, which we
  discounted. It was nearer the truth than our estimate.
- We gave the lookup servers eleven machines for their processors. But each pays 0.7 core for the same leaves, so the old log's cost more in all than seven had.

## What is left

By these figures the move needs about 110 busy cores, so 160 might hold it and 128 would not. A wave of two minutes needs 130 more than that. In order of likely gain:

1. Find why lookups are refused for memory while sleepers are served, since they should go first. We had [cut that memory by a third](a-full-server.md).
2. Send the record of the final head with the answer, so that a lookup in a sealed log is not four searches.
3. Let the idle replicas take sleepers that the lookup servers refuse. In the model 0.3.0 closed more in its first minutes, by using them.
4. Make tiles cheaper. A key at four entries costs three times what it does at 24 distinguished ones.
