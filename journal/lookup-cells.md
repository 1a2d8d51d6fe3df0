# Lookup cells

## The problem

Every lookup server mirrors every leaf. That is 17 GB of the old log at full size and 23 GB more each day, so no number of small machines lasts a week.
Replicas already answered from [the top](the-top-of-the-whole-tree.md) and [trails](trails-that-check-themselves.md), but only in a log whose voters take the phones' load.

## Two roads

| Option | Verdict |
| --- | --- |
| A lookup server drops its mirror when that does not fit, and reads through `cell.Reader` | Not built. Its records have no position or commitment, since they take those from the mirror's leaves, and so do its earlier versions. It would need new formats for both, for donors and for the backfill, and a reload. The result would be a second copy of the replica's store. |
| **Follower cells become the log's entrances** | Kept. They already store, apply and sweep only a share, reshard, erase, acknowledge the fence, and turn to other cells for the feed and for misses. No stored format changes. |

The price is that the operator chooses, where the first road would have switched by itself. `migrate start` names lookup cells when a mirror does not fit.
`mostShares` stays, since it bounds only the records, and a mirror's leaves soon outweigh those.

A setting marks the cells. We first thought of taking every follower for one, but a log with three voting cells and one follower would then have lost three quarters of its entrances at an upgrade.

## What a follower lacked

| Gap | Change | What it gains by itself |
| --- | --- | --- |
| Phones and edges went to all cells, and a dead peer's work went to the next cell, which might vote | Lookup cells are the entrances, and prefer each other. Voters are the last tier, within a lookup server's budget. | With a replica dead, no voter gets a call for a phone (simulated). Voters keep no top. |
| A lookup waited up to 150 ms for the top to reach the latest head, and then gathered | It is answered at the top's head, up to two behind. The few that need the latest wait 20 ms. | With keepers 1.2 s late, the slowest lookup took under 45 ms in place of 156 (simulated). Heads are about 0.2 s older. |
| The feed came through one voter, which no head waits for | The first four lookup cells pull from the sequencers | With voters 150 ms late, a top lagged by under 100 ms in place of 288 (simulated). |
| Landmarks of 9 levels, no file of earlier tops, no cache of the log's own paths, cold history at the seal | They share the lookup servers' code for each | Not timed. |
| Movers gave followers their work, and ignored their lag | Movers leave lookup cells alone, and slow down for them | Not timed. |

We guessed that hashing the top would be most of a step. For 33,000 leaves at 21 levels it takes 65 ms, over half of that in SHA-256, so we left it on one core.
Asking the keepers is longer. On separate machines a step took 156 ms to ask, 95 to hash and 57 to patch, at a quarter of the pace on busy machines. A keeper now uses four tasks, and has 500 ms, since at 250 another cell would repeat its work.

An answer at an earlier head needs no new argument. `lease.Decide` is given the size that is proved, as it was for the head before the latest, and a request could always hold a view for any time.

## The mirror wins while it fits

These ran alternately on an idle AMD EPYC of 32 cores, with and without `--lookup-cells 2`. Caches start cold. No run had a violation.

    keyferry-fleet drill move --scale 0.005 --move-rate 8000 --lookups 20000 --updates 300 --monitors 20 --monitor-turn 20s --syncs 1 \
        --check-share 0.02 --history-share 0.02 --calm 25s --warm 5s --replicas 2 --cores 4 --memory 4GiB --lookup-servers 6 --unshared --seed 90400020

| | Mirrors | Lookup cells |
| --- | --- | --- |
| The old log's read tier before the move, cores | 2.5, 2.1, 2.1 | 4.5, 4.7, 4.2 |
| Both read tiers in the move, cores | 6.4, 5.8, 6.7 | 8.0, 7.9, 7.7 |
| Of that, the new log's | 2.9, 2.5, 2.9 | 2.7, 2.6, 2.6 |
| Lookups' p99 before the move, ms | 1,024, 13, 14 | 17, 22, 16 |
| The same in the move | 7,340, 4,850, 116 | 328, 836, 1,147 |
| Lookups missed | 292,749, 206,841, 0 | 0, 1,316, 3,168 |

The host withheld processors from the first two runs with mirrors, so only the third counts. The generator lagged in every move, by up to 455 ms at the p99 with cells. The cells' figures include the updates, about 0.2 cores that voters otherwise take.

[Separate machines](mirror-against-trails.md) gave the same verdict.

## What does not grow

In the simulation, with 2,000 labels, the fullest of 16 replicas holds 216 kB and the fullest of 64 holds 77. Only the log tree is on every replica.
With both holders of a partition killed in a move, every other top still had each head within the test's 20 ms, and the voters answered for the dead holders' labels.
`TestLookupCellSeeds` and `TestLookupCellReshardSeeds` compare each cached path with a gathered one. Fresh seeds 90400200 to 90400399 of both passed.

## Open

- A dead replica's load falls on one peer in each other cell, whose trails are cold for it. Lookup servers divide it among all.
- Lookup cells borrow no records. If all holders of a range are slow or dead, its labels get only the voters' small budget.
- The ranges are fixed and equal, whatever their load. For a while the three holders of one range refused most lookups, and we did not find why.
- A young log's top is built again each time that it deepens, and lookups gather meanwhile.
- Shared lookup servers serve every log, so one log cannot have lookup cells while another keeps those.
- The wave has run on lookup cells only at a thousandth of the size.
