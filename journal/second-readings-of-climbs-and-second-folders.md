# Second readings: an owner's climbs, a replica's second folder, and replaced tests

Somebody who wrote none of these read each as an adversary. One reading found a way to lose a replica's files.

## A replica deleted another's shards

The data folder is locked and names its owner, but the [second folder](building-the-grown-log.md) had neither guard. A store removes every file of its partitions that its manifest does not list.
So with swapped volumes, or two links to one folder, a replica started and deleted the other's shards. `TestAReplicaRunsOnlyOnItsOwnSecondFolder` showed that with real nodes.
A node now locks and claims that folder as it does a mirror's. The mark is the existing `owner` file.

`vacate` itself is sound, by reading and by the test of power cuts. A shard's tail, cold and versions files are created before its hot file commits, and that commit syncs both folders.
So every listed name is durable before its manifest is, and so is the removal of any earlier file of that name. Each purge syncs both folders too.

These remain, by reading alone.

- **An erased value can stay on a volume that the replica no longer sees.** Emptying the data folder removes the link and leaves the second folder's files. The operator must empty both.
- A link to a bare mount point still leads somewhere when the volume is missing. The replica takes that for damage and repairs from its peers, onto the wrong disk. Mounting the volume then hides those files from erasure.
- `fsck` and `recover` do not check the second folder's mark. A copy of a data folder that keeps the link shares the original's shards.
- `Free` adds both volumes, though the journal and the log tree can use only the first. So the checks of room and the alert can miss a full first volume. No test fills either volume.

## An owner sends no entry with its ancestor

[That rule](second-readings-of-pages-descents-and-lanes.md) holds. This rests on reading, and on the runs named here.

| Question | Answer |
| --- | --- |
| Is comparing with the last entry enough? | Yes. An entry covers one run of positions that ends at itself, so if it covers any kept entry it covers the last. |
| Is every omitted step checked? | Yes. A monitoring ladder omits nothing. The version before an update is the greatest under that entry, so no other climb can cut its own short. `mergeMaps` drops an entry only for one that will pass it. |
| Can it raise a false alarm? | We found none. An entry that climbs past a greater version covers that version's entry, so the merge drops it, in any order of pages. `checkMap` accepts any part of a map that it accepts whole. |
| Can it loop? | We found no loop. Each page has the first entry, and climbed entries are on the frontier. New versions can nest again, but a call learns only those that its search found. Both tests of a thief who never stops passed against a test log that refuses descents, as 0.5.0 does. We did not run 0.5.0's programs. |

## Replaced tests

We read the differences, and ran none of these.

| Test | Verdict |
| --- | --- |
| The rollback in `TestRollingUpgrade` | No assertion is gone, and it adds a refusal and an erasure. It shows less, because the promise is less: a replica goes back only by being emptied. Twice it restores the held-back cell from a backup, which the manual does not offer. |
| `TestNewMonitoringWaitsOutABurstButNotAFloodThatGoesOn` | The limits are the same, but it is weaker. It asks `CheckRespite` directly, and no test came with the gateway's two new calls of it. |
| `TestAnswersTooLongToCopyArriveWholeAmongShortOnes` | As strict for the server. `TestLongRequestsArriveWholeAmongShortOnes` still takes long answers through the client. |
| The client's tests of recaps | As strict, but only for servers that refuse descents. A withheld version has a counterpart for descents. A server that answers in part has none in `partial_test.go`. |
| The client's tests of damage, round trips, a swapped copy and budgets | As strict, or stricter. |
| The spacing of calls, the missed tombstone, the mover's keys and the sequencer's feed | As strict, or stricter. |
