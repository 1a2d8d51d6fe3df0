# An eighth of the grown log

## The question for separate machines

Can a voter of two cores and 8 GiB, with 28 GB of files on its own disks, answer its share of 100,000 lookups a second while it votes? And can it be replaced, or its cell widened, under that load?
One machine cannot tell us, since fifteen such voters need 420 GB, and each needs a disk and a page cache of its own.

The whole run would cost about 480 core-hours, and we had 178 for it and the story together. So we ran `deploy/fleet/grown-eighth.toml`, in which each replica has the same files and rates as in the whole.
It has 36 server cores and two generators. A cell of five makes fewer calls than one of 40, and the sequencers see an eighth of the updates, so **it flatters the whole.** Each run below is a single one, of 4753bacf.

The 250 million versions were built in 11 minutes, and the devices in 5. Three copies took 407 GB. With the log tree and values of 141 bytes left out, that is about 355 bytes a version.

## The whole load collapsed it

**It cannot.** Of 12,500 lookups a second, the voters answered 85. They missed 96% of the updates, and we stopped after four minutes. There was no violation, and heads went on.

Two things were wrong. The first is cost. The week leaves popular labels with thousands of versions, so an answer took 20 to 25 kB, where the design had assumed 8. Its paths lie in every replica of the cell.
At a tenth of the lookups each machine was already half busy. In a profile there, paths took 31% of the process's time, and system calls 19%, half of them to ask for pages.
We estimate that such machines can carry a quarter of the target, and did not measure that. A bare exchange of that size, at twice the rate, also overwhelmed the network or the two generators.

The second is that the work was wasted. Proofs that need a peer share one call to it, and up to 512 could wait. That bound suits proofs of 50 µs. Here a full call outlasted the 250 ms for which its proofs wait.
So all of them failed, the peer did their work anyway, and the next call was as full. Machines were 80% busy, mostly with paths that nobody was waiting for.

| Option | Verdict |
| --- | --- |
| A smaller fixed bound, or one that counts paths | Not built. A cold path costs many times what a warm one does. |
| A limit that follows the calls' length | Not built. A peer in another region is slow without being full. |
| One limit for the whole cell | Not built. A range that is down everywhere would shut out the lookups that do not need it. |
| **A limit for each peer, which halves while proofs give up** | Kept, in `cell/intake.go`. A proof is refused before it asks any peer, and a peer drops a call whose caller has gone. |

In a model of one peer, a floor of 16 proofs still answered nothing at 10 ms a proof, so the floor is 4. With that, abandoned work held it to 78% of capacity until the peer dropped such work.

```sh
keyferry-fleet drill stages --grown --scale 0.001 --heads 2000000 --lookup-servers 0 --cells 1 --replicas 5 --cores 1 \
    --lookups 30000 --stages 3000:15s --monitor-turn 20s --seed 8812
```

| Alternately, on an idle machine, with everything in memory | 21acccbd | 3fba3d48, with the limit |
| --- | --- | --- |
| Lookups answered a second, of 30,000 | 2,733, 8,130, 6,731 | 16,914, 13,837, 16,348 |
| Their p99, s | 3.0, 2.5, 2.8 | 1.2, 1.6, 2.1 |

**The limit has not run on the separate machines.** We tried after the run below, but that log's cold start waited for the votes of cells that were still copying, and we gave the machines back.

## A tenth of the lookups

This is a lighter load than the target's, with the seed 52808. Updates, syncs and monitoring kept their rates, which are given here at full scale. There was no violation, and 627,000 labels were checked.
The host took up to 43% of one generator's time, and that one's p99 was two to four times the other's.

| Stage | Update p99, s | Lookup p50, p99, ms | Missed | Busy cores of 36 |
| --- | ---: | ---: | --- | ---: |
| 3,000 updates a second, 3 minutes | 1.6 | 19, 92 | None | 16.4 |
| 5,000, 10 minutes | 1.7 | 20, 122 | None | 17.5 |
| 20,000, 1 minute | 2.4 | 56, 532 | 3 lookups | 22.4 |
| 3,000, 12 minutes, in which a machine is lost and a cell grows from five to seven | | 32, 111 | 6 lookups, 2 calls of `Monitor`, and **195,317 updates** | 19.0 |

**Losing the machine cost nothing that we could see.** Its replacement copied 17 of its 27 GB in 14 minutes.

**Widening a cell then stopped every update, for the nine minutes that were left.** We did it three minutes after the loss, in another cell. A cell has no vote on a partition that is moving, so some had one vote of three.
The manual says to keep the other cells up, and we had forgotten. An operator may too, and nothing refused the step. Letting the old holder vote until the hand-over would end that, but needs a new argument for cold starts.
Lookups went on at the last head, and the steadier generator's p99 went from about 45 ms to 90. The new replicas had nearly all their data after 12 minutes, but two old ones still lacked two partitions each.

The runs cost 56 core-hours.
