# A review of borrowed records, and two old failures

## A distant region missed lookups in a move

`TestADistantRegionMissesNoLookupInAMove` failed 3 of the seeds 100 to 179, and about as many before this release's changes.
**Our wrong guess** was [the horizon's rounds](a-horizon-for-the-fence.md). A trace of the messages showed this:

1. A phone in the outpost looks up a label that is moving. Its own server waits for the leader, so a hedge to a distant server wins.
2. That answer has a head which reaches the outpost's own server over 300 ms later.
3. The phone's next search goes home, and needs that head. The server waits `LagLimit` for it, and then asks the leader whether it exists, before it passes the search on.
4. The head arrives just afterwards, but the server goes on waiting 600 ms for the leader. The phone's 750 ms run out.

The server now waits for the head and the leader's word together, and takes whichever comes first. We did not lengthen `LagLimit`, since that would
delay every search that a truly late server should pass on.

**P3 is not touched.** The read index here only decided whether to pass a search on, and no lease decision saw it. A head that arrives in the second wait
is used exactly as one that arrives in the first, and `lease.Decide` runs afterwards. The five seeds that were known to fail now pass, and so did 211 fresh ones.

## A phone that asked for many missing versions

With 700 moved accounts and no faults, the simulation's final check was told "no replica answered in time" for about 1% of the versions that do not exist.
**Our wrong guess** was the round that past values need. The calls failed within 3 ms, and a server had answered.

A phone asks three servers before it believes `not-found`, and paid for the second and third from its budget of repeats. After about 280 missing versions that was empty.
The wait for the next attempt was then 500 to 1,000 ms, which often passed the time for retries, so the phone gave up at once. It was a fault of the product.
Those two opinions are now free if no server has shown any trouble. That is at most three calls for a request. A refused token is still taken to further servers only within the budget.

## Borrowed records

This reviews [the change](any-lookup-server-answers-any-search.md) that lets any lookup server answer any search.

| Finding | How it showed | The fix |
| --- | --- | --- |
| **An outdated loan could break P3.** A server whose head may be stale rechecks the label at a later head, and makes no proof from that record. So nothing checked it. | With a replayed loan, a moved value was given as current. We know of no way for a sound replica to lend one. | Whether a label has left is read only from a record that fits the leaves, and from its value, not its flag. |
| **Edges called healthy servers late before a seal.** Three heads are then a few hundredths of a second. | With some servers 100 ms further from the feed, 3,790 searches took 1,303 further calls. | A late server must also lack a head that the edge saw half a second ago. At one head a second nothing changes. |
| **One search could send other lookups to the voters.** Every server refuses a closing of an unsealed log as behind, and each was then passed over as late. | One such search, and then three of twenty plain ones went to a voter. | The first server refuses it. One that is late for a real seal now refuses too, where it might have passed the search on. |

The first fix costs a second walk to the ladder's leaves, and a VRF key for an absent label, on borrowed searches that no lease covers. We did not time it.

### What held

- **Every search borrowed.** We built servers that borrow even the records that they hold, so that the existing tests attack loans. That build passed 12 fresh seeds each of the main,
  erasure, reshard, thawed, frozen, restore, lookup, leaderless, clone and recovery simulations.
- **The same build on real processes** went through the faults drill with paused, stranded and restored servers, 35 erasures, a move and a seal. There was no violation in 158,074 records.
- **A mixed cluster.** The `slow` drill ran with the sequencers, the replicas and two of six lookup servers on 0.6.1. It missed none of 16,833 lookups.
- **Erasure,** by reading. An erasure waits for every lookup server, holder or not, and a loan is keyed by the borrower's latest head. So none outlives a confirmed erasure.

### Left as it is

- A replica that lies on purpose can give a false search key for the next version, and so hide a tombstone from the recheck. It could as well answer phones itself.
- Syncs and lone lookups share one class of calls for loans, which is larger than the voters' budget for searches. We did not flood it.
- A server that is still loading passes a false closing on, as before.
- A peer that only ever loses hedges counts as hung until it answers a call.

We did not measure the memory of loans under a herd. The bound of 8 MiB was only read.
