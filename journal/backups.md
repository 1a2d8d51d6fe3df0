# Backups of a running cluster

## The problem

A recovery reads the folders of stopped replicas. The manual told operators to snapshot those by hand: one for each range of
partitions, at different heads, with erased values in them for ever, and with no way to try them short of closing the live log.

## The options

Only the last was built. The others were judged from the code, and have no measurements.

| Design | For | Against |
| --- | --- | --- |
| Run a replica's repair into the place | No new call or format | A journal reaches back three minutes, so each run copies every partition that has changed. With 256 partitions and a few thousand updates between runs, that is all of them. It rewrites files in place, which a bucket cannot do. |
| The same into a scratch folder, and upload the differences | Small uploads | Every run still reads the whole log over the network, and needs a cell's disk. |
| Each partition as last saved, plus the journal up to one head | Exactly the state that was voted on | The donor must keep its journal for the whole run, and a donor that restarts spoils it. A saved partition may hold values that the journal erases, so the promise about erasure would depend on the donor's sweeps. |
| Ask for the leaves and versions between two sizes | The donor keeps nothing, and any replica can send the next page. Runs are incremental by version. | A new call and format. Erasures and revisions cannot be taken back to the head. |

The last one's flaw costs nothing: a recovery at an earlier `--head` already sees later erasures and revisions, and wants to.
But the partitions' digests then cannot check the copy. In their place, each version's commitment is computed from its value, and the set of
commitments and entries must equal the leaves', whose root is signed. A model test shows that the layers give the head's very digests
whenever the store has not gone on.

## Erased values

Rewriting only the chunk that holds a value was considered. It needs an index from labels to chunks in every layer, and at 10,000 erasures a day in 20,000 chunks it would
still rewrite two fifths of them. So a partition with a new erasure is copied whole, and `--keep-erased` lets a large directory do that less often.
The default is the strict one.

An erasure of a moved label adds no version, and one after the seal is in no epoch. So each page carries a sum of how many values each label has lost. A run compares the partition's sum
with the one from its whole copy. A plain count would not do: a replica that lacks one late erasure and has another would give the same count.

## Why no step loses the last backup, or keeps an erased value

1. Objects never change, and no name is used twice, since each has its run's number and a run takes that number before it writes.
2. Only the root is replaced: atomically, and only if it is as the run last saw it. So the commits are in one order, and each manifest was made from the one before.
3. A manifest is committed only once every new object is durable and has been read back, every whole copy has been unpacked to the signed root,
   and the log has been shown to extend the last backup's head. So what replaces a copy has all its versions, less the erased values.
4. A run removes only what the root that it has just written does not need, and nothing of a later run's. By 2, no later manifest needs that either.
   The lock is therefore a courtesy in a bucket, and safety does not rest on its timing.
5. A log leaves a backup only when the operator's folder lists it with no cells, or has replaced it while it had no account. `init` allows the first only after a retirement, a recovery or `--lost`.
   A folder of an earlier revision than the last backup's is refused. The record of erasures and the operator's files are unions with the last backup's.
6. `erase` confirms only once every replica has applied it, so any head that a later run chooses has it. The partition's state then differs, or the log is sealed, so
   the partition is read. Its sum differs, so it is copied whole, and step 4 removes the old layers before the command succeeds. A sealed log's replica that
   has restarted reads its erasures again before it sends a page.

What this does not cover: a run does not read the layers that it keeps, so only `backup check` finds that one has rotted. A thief with the
operator's key can erase values, and the next run then removes them from the backup too.

## The rehearsal

The check runs the real recovery against real node processes. Its safety is by construction and not by a flag: the throwaway deployment has its own authority,
and its layout has the live logs' configurations with no node. It takes one secret from the operator's folder, in memory: the key of the record of erasures.

## What it costs

One run each, with 297,000 accounts of about 120 bytes in three cells, all on a few cores of a crowded machine.

| Run | Wrote | Wall time | The command's processor | The donor's, beyond the other cells' |
| --- | ---: | ---: | ---: | ---: |
| The first | 138 MB, where a replica has 247 | 6.7 s | 7.6 s | 2.0 s |
| After 3,000 sign-ups | 1.4 MB | 0.8 s | 0.3 s | 0.7 s |
| With no change | Under 0.1 MB | 0.2 s | 0.1 s | Not measured |

During the first run, six updates took 0.65 to 0.92 s with a period of one second, as before it. Six `lookup` commands took 70 to 165 ms, against 45 to 74 ms,
while sharing their cores with the backup itself. That is a probe and no load test. An incremental run costs the donor about 2 µs for each label of a changed partition, since it has no index by time.

## Buckets

The S3 client of Amazon's SDK is used alone, without its `config` and `credentials` modules, so the code that asks a metadata address is not in the program.
It adds about 9 MB to the program's 45. SeaweedFS 4.18 honours conditional writes under a race, but takes seconds for each write that meets another.

## What went wrong

The manual first said that a sealed log's replicas could start from an unpacked folder. A replica refuses a folder with other partitions than its own, so
that held only for cells of one. `unpack --replica` came from trying it.

The first rule for garbage spared the run's own objects. A run writes a layer before it learns that the partition has a new erasure, and then drops
that layer, which stayed until the next run. The test that kills a run at each step found it by counting objects.
