# A review of the voters' stores, and a voter that never caught up

## The review

A model that wrote none of them reviewed the changes of [what a moved label costs](what-a-moved-label-costs.md). It found no loss, damaged file or wrong path, and one needless wait.

| Change | What we tried | Result |
| --- | --- | --- |
| Values changed in place, and cheaper sweeps and scrubs (86c3d4b0) | Two readers compared paths and labels with the model, beside a writer, bounded saves and a scrub. We used real files, the race detector and seeds 91,700,100 to 107. Package `tree`'s own tests also ran under the detector. | The 295 comparisons agreed, and there was no race. Every reader of a node's recent values holds the shard's lock or is its writer. |
| The same, on older files | Release 0.6.1 wrote six stores with swept files, tails and an unconfirmed epoch. This code opened each, and then saved or swept after each of 50 epochs. | Each agreed with the model and verified, before and after. |
| The bound on a restart's work (63714085) | The power was cut at each write and sync, while partitions were saved one at a time. We ran seeds 91,700,000 to 039. | Nothing that was synced was lost. `TestPowerCutWhileBoundingWhatARestartApplies` keeps one seed. |
| Asking the disk for a whole epoch (996a1213) | It runs only while the cache misses pages, which few tests bring about. So we forced that on, and ran all of package `store`'s tests. | They passed. |
| Proofs wait for an epoch (996a1213) | We read it for deadlocks, starvation and a hung disk, and counted turns on one core. | A call waits a second at most in all, and holds no turn meanwhile. But it delayed the epoch's sync, as below. |
| Merged bulk batches (d9bbf974) | We only read it, since [another review](the-review-of-the-fence-and-its-writes.md#merged-bulk-batches-d9bbf974) had tested it. | A cancelled sender leaves the other batches waiting, and a signed head settles each write that was left out. |

The bound covers the journal and not the whole restart. A store still loads its tails when it opens, and only the budget limits those.

## Giving way got in the way

`Store.GiveWay` waited by taking the writer's slot. So the proofs that had waited for an epoch were ahead of its sync in the queue, and the first could compute before the rest had let go.
It now waits for a signal that no task holds the slot or wants it.

We held the slot for 150 ms on one core and then asked for it again, beside tasks that computed turns of 3 ms. These are the medians of 15 rounds.

| Tasks | Turns before the sync, with the slot | With the signal |
| ---: | ---: | ---: |
| 2 | 2 | 0 |
| 8 | 6 | 0 |
| 20 | 6 | 0 |

That is up to about 20 ms of a head. We did not time a move with it.

## Why one voter stayed behind

In a run of 845f31c1 at a quarter of the size, `old-b-1` was not ready from 370 s until the end. When `old-a-1` was killed at 1,113 s, the old log signed no head for 80 s.

**Its machine was slower than its peers, and full.** Each machine had one core for a voter of each log. These are shares of that core, from samples of two minutes.

| | Its machine | Those of `old-a-1` and `old-c-1` |
| --- | ---: | ---: |
| Stolen before the move | 13% | 3% and 0% |
| Idle before the move | 69% | 83% and 90% |
| Idle in the move, before the kill | 0 to 1% | 0 to 5%, and 4 to 17% |
| The old log's voter, in the move's first four minutes | 31% | 36%, and 38 to 39% |
| The old log's voter, later | 28 to 29% | 30 to 35%, and 30 to 38% |
| The new log's voter, later | 28 to 30% | 25 to 29%, and 25 to 29% |

The two voters on the full machine got equal shares. The old log's needed more than that at the move's first pace, and its peers took more.
Over the run it read three quarters as much from its disk as they did, so we infer that it applied about three quarters of the work. We have no record of its size, and no profile of it.

**Nothing then gave it room.**

- Movers take work away from a voter that lags, but judge each log apart. `new-b-1` did not lag enough for that to free the core, and kept its half.
- A head needs only two cells, and a move [does not wait for the third](a-move-waits-for-a-straggler.md). So the other two set the pace.
- Catching up saves little. A voter syncs once for a whole answer, but applies each epoch by itself, as it does when it follows. We found no step that it repeats, and it received no more bytes than its peers.

**The 80 s were the other voter's restart.** It was down for 20 s, and took 55 s more to catch up. Heads resumed in the second that it had, and `old-b-1` was still behind then.

So this is the README's known issue of a slow cell and a failed one, and we changed nothing for it. The run had none of the three changes to the stores above.
They shorten a restart and make an epoch cheaper, but we have not shown that they would have kept this voter up.

Two remedies remain untried. Movers could pass over a voter whose machine also has a lagging one, if the layout said which nodes share a machine. And a voter that is behind could hash several epochs together, though it would then check fewer heads against its own tree.
Until then, voters of both logs should not share a single core in a move, or the move's rate should be lowered when a voter stops being ready.

A second reading found 6166080f sound. No wake-up is lost, since a waiter takes the signal's channel before it reads the count, and the last writer fires after it has let go.
A writer that is never idle can now keep a waiter for its whole limit. But all the chunks of one call share one deadline, so that costs a call one second at most, and a write that finds no proof ready makes its own.
