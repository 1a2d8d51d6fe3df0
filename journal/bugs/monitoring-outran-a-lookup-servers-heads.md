# Monitoring outran a lookup server's heads

Case move/08, class 3, found by the move tester, a model. A lookup server can read at its last four heads. With a period of 10 ms, the proof for an owner who had missed hundreds of versions took longer than that,
was refused as `behind`, and fared the same at every repeat.

Such a query now goes to a replica, which keeps every head. It has a refusal of its own, `ErrOutrun`, so that a server which has passed the query to a holder goes straight to a replica and not to the next holder.

Our first fix covered only a head that passed during the proof. The case then passed at its second or third try. The queries behind the slow one in a batch found the head gone before they began. Those now go to a replica too, but only if the heads have come
at under 250 ms. At an ordinary period, a query that is three heads late has waited in an overloaded server, and passing all of those on would overload the replicas. Searches are never passed on for this, for the same reason.
The case then passed at its first try.

Our first test passed without the fix, because the phone got through by repeating. `TestAProofThatOutlastsItsHeadGoesToAReplica` now sends the requests itself. It fails without the rule for a head that has gone before a proof begins. `TestAProofThatLosesItsHeadHalfWayGoesToAReplica` fails without the other half. It needs paths that go deeper than the past's files do, since only those read the present. The work that the lookup server had done is wasted, as before, and we measured nothing.
