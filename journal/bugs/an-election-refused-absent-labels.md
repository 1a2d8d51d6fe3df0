# An election refused lookups of absent labels

Case record/93, which is N22, class 2. The tester who recorded clients' requests, a model, showed that it lasts from the first trial until the seal.

Below the fence, an absent label gets a tombstone as soon as somebody signs up with it. So no lease can cover it, and each lookup asks the leader. A server waited 700 ms for that and a phone 750, where an election takes about 800.

A server that has had no word from its leader now says so after 300 ms, in fixed words. It waits twice as long as its last call to the leader took, if that is more, so a distant one is not cut short. A phone that hears those words goes on asking until 5 s after it began.
Once the leader has been gone for 5 s, the server refuses plainly, and phones give up as quickly as before. A server that has passed the lookup on hands the words back at once, since trying further holders would outlast the phone.

Only a refusal's wording and timing change. What is answered, and on what evidence, does not, so the leases are as safe as they were.

We thought of having every lookup wait 5 s. Then a log that is down would keep every app waiting that long. We also thought of saying so only once a sequencer had failed to answer, but with a leader that has gone dark that takes 500 ms, which is too late for a lookup that was passed on.

## Why a longer loss of the leader still refuses them

After 5 s those lookups are refused, though leased labels go on. A tester of outages, a model, met that with all sequencers down beside a trial at rest, and we first kept it as an open bug, with a test that wanted answers for a whole lease. That test was wrong.

A sign-up below the fence writes a tombstone at once, and its account then lives in the new log. Take a server that reaches no sequencer. In one run they are all down. In another it is only cut off from them, and somebody signs up. The lease is the same in both, so if
it sufficed in the first, the server would call a saved account absent in the second, against the third promise. A lease could cover those labels only if sign-ups below the fence waited for it to end, which is two minutes each at rest.

Most voting cells could tell the two runs apart, as they do to [second a lease](wrong-clocks-stretched-a-lease.md). But here their word would stand alone, and only the leader knows for certain which cells vote and who holds their partitions. A server that was cut off with
former voters would then give a wrong answer with every clock right. We keep the refusal, and `docs/security.md` states it. `TestWithNoLeaderOnlyLabelsBelowTheFenceCannotBeCalledAbsent` replaces the old test. It plays both runs, and requires answers above the fence, refusals
below it, and the right answer once the leader is back.

## Tests and cost

A phone with 0.4.0 repeats the lookup for its 750 ms, and is then refused as before. It can also be refused where it was not: when a call to the leader takes 450 to 700 ms just after a quick one.

`TestLookupsOfAbsentLabelsWaitOutASlowElection`, `TestWithNoLeaderForLongALookupIsRefusedAtOnce` and `TestALookupWaitsOutAnElectionAndNoMore` show it. During an election each such lookup is sent about three times a second. We measured no other cost.
