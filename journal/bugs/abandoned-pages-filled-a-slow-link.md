# Abandoned pages filled a slow link

Found by the core's tester, a model, three times over. Class 2, with no fault.

**How it showed.** A mover behind 8 Mbit/s stopped at 332 of 10,000 accounts, with 1,820 frozen and its link full. An auditor behind 800 kbit/s never caught up after one pause.
An emptied lookup server behind 3 Mbit/s never copied its labels' earlier versions.

**Cause.** A fixed limit covered a whole page, and the wait behind other pages. A call that is given up is not cancelled, so its page still crossed the link, ahead of the repeat.
Once the queue was longer than the limit, every call ran out of time for ever.

**Fix.** A method can be marked `Bulk`. Such a call's limit starts again if its connection spent a quarter of it halfway through a frame or a long write, for two minutes at most.
The mover's reads, proofs and writes, the auditor's reads, the backfill, a lookup server's copy from a peer, the erasures' exchange, a sequencer's fetch of the Raft log, a witness's extension,
listing, publishing, the registrar's pages, and whatever the operator asks of any replica are so marked. The feed, repairs and backups already used `rpc.WhileHeard`.

The full link may be the replica's. So a mover keeps a late page, and then prefers other replicas as if the call had failed.

**What the first fix broke.** It made every bulk call patient. The fence's tester, a model, slowed only the path from a mover to one replica, and a thousand accounts stayed frozen for over a minute, where 0.7.0 turned to another replica.
A call now waits only if one of its method has been given up since any other node answered in time, and none has within the last limit. That move ends 19 s after the path slows, for a replica of either log.
At first any timely answer counted. On the mover's own slow link, short queues gave such answers all the time, and the pace fell from 200 labels a second to 60. So a node whose link was lately full does not count.
`TestBulkCallsLeaveASlowLinkWhileAnotherNodeAnswersInTime` covers the slow path.

**Options.**

| Option | Verdict |
| --- | --- |
| `rpc.WhileHeard`, as the tester suggested | A replica whose disk hangs still sends heartbeats. A mover would wait for it with accounts frozen, where it now leaves after 2 s. |
| Extend while any bytes arrive | One stuck call beside others that are answered would wait the two minutes, on a fast link too. |
| Cancel a call that is given up | A new kind of frame needs a new protocol name, and a page that takes longer than the limit would still never arrive. |
| Mark every call | A lookup's calls must leave a slow link for another replica. |

**Figures,** on real processes with the tester's scripts. The move reaches 200 labels a second within 20 s, which fills the link. With the first fix, the auditor is level 20 s after its return, and the backfill ends in 86 s, having been sent 30 MB for 29 MB on disk.

**Cost.** Two readings of the clock for each frame that arrives in pieces, and each write of over 16 KiB, between nodes. An edge's pipeline does not pay it.
The simulated network has no bandwidth, so no seed covers this.

**Tests.** `TestOnlyBulkCallsOutlastTheirLimitOnAFullLink`, whose unmarked call shows the old behaviour, and `TestABulkCallThatTheNodeHoldsEndsAtItsLimit`.
