# An absence waits for no epoch

## The problem

No lease covers an absent label below the fence, so its lookup needs a word from the leader. Such lookups are 2% of the load, which is more than a p99 can hide. One waited for three things:

1. The question that was already on its way, for up to 6 ms.
2. Its own question, which the leader confirms with a round of heartbeats.
3. The head that the leader named, if this server was still applying it. In a move a lookup server showed a head 50 to 120 ms after it was signed.

A sync whose labels were all below the sweep asked once at each holder, and read each label twice to find out that it had to.

## What changed

**The third wait is gone for nearly every label.** The leader's promise now has the chain hash of its latest head's epoch. If that is the epoch which the server has just pulled, and it has no write of
the label, the label's read index is the head before. In the simulation, a replica that holds the epoch but never gets its head used to refuse such a lookup as `behind`, and now answers it. We have not measured the effect on a p99.

**A sync asks once.** A batch of 16 searches or more that has an unleased label takes one read index where it enters, and all holders answer at that head. A sync of 500, of which 450 were absent, took a server
53 ms against 70, in one pair of runs at 60% moved. The floor is about 40 ms, and 36% of what is left is the VRF.

## Why P3 holds

An index of size *n* promises that, if the label had left when the lookup arrived, the head of size *n* shows it. The leader's size keeps that promise, as before.
A label leaves only by a write of its own or by the seal. So if epoch *n* is not final and has no write of the label, head *n* − 1 shows whatever head *n* does.

- **It is that very epoch.** The chain hash covers the position, the digest of the writes, the final flag and all earlier epochs. It comes in the same answer as the size, from one state of the leader. A leader or a relay of 0.5.0 sends zeros, which match nothing.
- **The server's copy has the label's writes.** A server pulls the writes of every label that its store holds, and its records are made from those same writes. So the copy is trusted no further than the record was, which the server used to wait for and read.
  [A change of share](resharding-in-service.md#why-it-is-safe) keeps that true. If the epoch belongs to a later store, the earlier one has been closed and gives no proof.
- **The answer is the same.** After the wait the server used to answer at its earlier head too, unless the label had left. The rule that a server may be at most one lease behind is applied apart from the index.

`TestAServerThatLacksTheLatestHeadWaitsOnlyForTheLabelsThatItMayHaveMoved` fails without the check of the writes, without the check of the chain, and without the change.

## Not built

| Option | By calculation, for 11 servers that each get 360 such lookups a second | Why not |
| --- | --- | --- |
| Send the next question after 2 ms, not 6 | Saves 1.7 ms at the mean. The leader gets 1,300 more calls a second, which is half a core where a packet costs 180 µs. | The leader's time is the heads' time, and a slow leader would get twice the calls. |
| Ask the leader and the followers together, so that the followers' terms stand in for the heartbeats | Saves one and a half round trips between sequencers. | It doubles or trebles the calls. A server would also have to judge the sequencers' incarnations, as only they do now. |

So an absence takes one shared call from its server, within which the leader still makes a round trip of its own.
