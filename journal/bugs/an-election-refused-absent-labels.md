# An election refused lookups of absent labels

Case record/93, which is N22, class 2. The tester who recorded clients' requests, a model, showed that it lasts from the first trial until the seal.

Below the fence, an absent label gets a tombstone as soon as somebody signs up with it. So no lease can cover it, and each lookup asks the leader. A server waited 700 ms for that and a phone 750, where an election takes about 800.

A server that has had no word from its leader now says so after 300 ms, in fixed words. It waits twice as long as its last call to the leader took, if that is more, so a distant one is not cut short. A phone that hears those words goes on asking until 5 s after it began.
Once the leader has been gone for 5 s, the server refuses plainly, and phones give up as quickly as before. A server that has passed the lookup on hands the words back at once, since trying further holders would outlast the phone.

Only a refusal's wording and timing change. What is answered, and on what evidence, does not, so the leases are as safe as they were.

We thought of having every lookup wait 5 s. Then a log that is down would keep every app waiting that long. We also thought of saying so only once a sequencer had failed to answer, but with a leader that has gone dark that takes 500 ms, which is too late for a lookup that was passed on.

## What is open

After 5 s those lookups are refused, though leased labels go on. Testers met that with all sequencers down beside a trial at rest. Release 0.4.0 refused them too, but promised no such exception.
`TestAbsentLabelsAreAnsweredForAWholeLeaseWithNoLeader` is expected to fail.

The lease cannot cover them. A sign-up below the fence writes a tombstone at once, and its account then lives in the new log. A server that is cut off meanwhile holds the same lease as one whose sequencers are all down, and would call that account absent in the old log.
We count that as a breach of the third promise. `TestWithNoLeaderALabelBelowTheFenceIsRefusedOrAnsweredRightly` plays both runs.

We took that for a proof that the refusal is right, and for an hour listed it as a limit. A reviewer, a model, showed that it is forced only on a server that reaches neither the leader nor most voting cells. Those cells could tell the two runs apart, as they do to
[second a lease](wrong-clocks-stretched-a-lease.md). Here their word would stand alone, so a server that was cut off with former voters would be wrong with every clock right. The reviewer's design closes that:

1. A lease names the voting cells and their holders. In a move, the leader waits out a lease before it counts any others.
2. The poll also gives the cells' last epoch. The server must hold that epoch, with no tombstone of the label in it.

Each change of voters in a move would then take up to two minutes. It changes voting, and came too late to be built and reviewed.

## Tests and cost

A phone with 0.4.0 repeats the lookup for its 750 ms, and is then refused as before. It can also be refused where it was not: when a call to the leader takes 450 to 700 ms just after a quick one.

`TestLookupsOfAbsentLabelsWaitOutASlowElection`, `TestWithNoLeaderForLongALookupIsRefusedAtOnce` and `TestALookupWaitsOutAnElectionAndNoMore` show it. During an election each such lookup is sent about three times a second. We measured no other cost.
