# A past value needs a round

## The problem

A server that was frozen with both its clocks still believed in its lease. For the rest of that lease it showed values that had been erased meanwhile,
and honoured token keys that had been dropped. We had called that unfixable, since no server that answers alone can know. That proof holds for lookups,
which must outlast faults. It does not hold for history, which can afford to ask.

## The rule, and why it is safe

A server shows a past value only after a round of calls that began after the request arrived. The router stamps each query with the number of the next
round, so no clock is involved. The permission is decided before the label's record is read.

Take an erasure that completed before the request arrived.

- In a running log it is in a signed head. The leader names its latest head after a barrier. Without a leader, every listed voter that runs has confirmed that head, so a
  majority includes another one that has it. The server waits for that head, and a store hides a value when it applies the epoch.
- If that head turns out to be the final one, the erasure may be in a later log, so the request takes another round.
- In a sealed log it is a numbered record in a later log. The round asks the running log, at its leader's latest head, for its seal and for the next record. If it has
  neither, the server has read every record. Otherwise the server reads on first.
- An only voter may have been replaced, so its word is not enough. The next log must hold the label's copy unerased, as before.

The leader's lease and the voters' states name the token keys, and the key is checked after the round. `rotate token-key drop` exits with 3 until every running node has the revision.

The voters' word counts only under a running lease, or in a move while the next log has a leader. Our first design lacked that bound. An abandoned log's
voters would then have agreed with each other for ever, and shown values that were erased after the recovery.

## Options

| Option | Verdict |
| --- | --- |
| Always ask the voters | Not built. They do not know of a recovery, and those of 0.6.1 name no token keys. They are the fallback. |
| After a seal, read the whole chain of logs in each round | Not built. One dead log in the cluster file would make each round outlast its requests. A poll still does that every five seconds, which also purges idle servers. |
| A round for every value in an owner's answer (9259bb76) | Lost. See the next section. |
| **A round for earlier values and for searches by version** (b68d4b83) | Chosen. An owner's latest value needs only a lease, since a lookup gives the same bytes under one. |

## What it costs

All figures are from four cores of a machine that was heavily loaded by other work, so small differences mean little. These are runs of `drill wave --scale 0.001`.

| Build | Seed | Wave closed, s | Servers' CPU for a sleeper, ms | Servers' CPU in all, s | Monitor p99, ms |
| --- | --- | --- | --- | --- | --- |
| a4ed8516 | 1, 2, 3 | 8.0, 7.9, 4.4 | 4.6, 4.7, 3.9 | 78, 81, 74 | 1,802, 160, 1,491 |
| The commit before this work | 3 | 5.3 | 4.1 | 74 | 68 |
| A round for every value | 1, 2 | 26.8, 11.2 | 7.7, 6.5 | 89, 89 | 803, 150 |
| The chosen rule, with other work of that hour | 2, 3 | 5.9, 5.1 | 5.1, 4.5 | 86, 82 | 78, 1,360 |

We had guessed that sleepers need no round, since a closing usually shows only the tombstone. But each sleeper then reads its copy in the new log, and that waited for the
new log's leader. The first run of that design also missed two requests. The chosen rule still shows a tenth more processor time than a4ed8516. We have not found out whether that is noise,
and it needs a quiet machine.

The worst case is a load of nothing but searches by version. We sent 1,000 a second to two lookup servers, three times for each build, alternately.

| Log | Build | Median, ms | p99, ms | The whole cluster's CPU in 5 s, s |
| --- | --- | --- | --- | --- |
| Running | a4ed8516 | 0.4 | 2.5 to 2.8 | 2.1 to 2.4 |
| Running | Rounds | 12.0 to 12.6 | 23 to 25 | 2.7 to 3.0 |
| Sealed | a4ed8516 | 0.4 to 0.5 | 2.3 to 2.5 | 2.4 to 3.0 |
| Sealed | Rounds | 13.2 to 14.3 | 25 to 27 | 3.8 to 4.2 |

So a server that asks without a pause costs the cluster about 0.06 cores, or 0.14 after a seal. More requests cannot raise that, since a server rests for 20 ms after each round.

A server that is cut off now refuses past values at once. So does a sealed log while the running log has no leader, and an unmoved log of one voting cell during an election.

## A fault that this uncovered

A recovery dated a value by reading it from the sealed log before the dead one. That had worked only until the sealed log's lease ended, two minutes after the death, and its test was quicker than that.
It now asks `EntryOf`, which shows no value and needs no round. Replicas of 0.6.1 lack that call, so give such a recovery the sealed log's copies.

## What has no fix

A removed or replaced machine that is cut off keeps its bytes, and shows current values for the rest of a lease. A sealed log's replaced replica does not exit. Both are now one assumption in `docs/security.md`.
The expected failure that asked that replica to exit became `TestASealedLogsReplacedReplicaShowsNoErasedValue`.

## Checks

The tests in `past_rounds_test.go` fail on the commit before, in all twelve cases of a thawed server. `TestTokenKeySeeds` and `TestErasureSeeds` pass on the fresh seeds 77100 to 77111.
