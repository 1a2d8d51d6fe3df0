# Full lookup servers refused what they could have passed on

Case move/06, class 2, found by the move tester, a model. With 24 lookup servers that had all outgrown their memory, up to a third of lookups were refused while the replicas stood idle.

A single search had three attempts. A peer's "I do not hold that" used one up, and marked that peer as failed. From twelve servers on, a label has three holders, so no replica need ever be asked.
Other operations were spared that, by a branch of their own.

There is now one rule for all. That refusal costs no attempt and says that the peer is well. The same mistake stood for peers that are loading or stopped, so any lookup server that is unavailable within
half of its time costs no attempt either. Each is asked at most once for free. A replica's refusal still counts, and so does a server's overload, since going on from those would only spread the load.

`TestLookupServersInAnyStateGetEveryRequestAnswered` makes every kind of request with twenty servers well, full, loading, without a past, and stopped. It also found a panic that nobody had met: a store that went hollow
within a log's first three heads had lost its floor, and read at size zero.

With every server full, a search now calls each other holder before a replica, which is five or six quick calls with 24 servers. We did not time that.

Two leads about lookup servers were mended beside this.

- `fetchValues` could ask another lookup server for an excerpt, if the past had just gone. A query now says that it needs a replica. `TestALookupServerThatLosesItsPastAsksNoPeerForValues` takes the past away between two attempts, and fails without that.
- A phone's old, genuine head was shown to the leader, since a server that holds only the end of the log could not match it. It now leaves any such head to a replica, and goes to the leader itself only if none answers.
  `TestALookupServerLeavesAHeadThatItCannotMatchToAReplica` shows that with a head that differs, since a log of 524,288 entries is too long for a test.
