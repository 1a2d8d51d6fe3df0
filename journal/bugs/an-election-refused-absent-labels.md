# An election refused lookups of absent labels

Case record/93, which is N22, class 2. The tester who recorded clients' requests, a model, showed that it lasts from the first trial until the seal.

Below the fence, an absent label gets a tombstone as soon as somebody signs up with it. So no lease can cover it, and each lookup asks the leader. A server waited 700 ms for that and a phone 750, where an election takes about 800.

A server that has had no word from its leader now says so after 300 ms, in fixed words. It waits twice as long as its last call to the leader took, if that is more, so a distant one is not cut short. A phone that hears those words goes on asking until 5 s after it began.
Once the leader has been gone for 5 s, the server refuses plainly, and phones give up as quickly as before. A server that has passed the lookup on hands the words back at once, since trying further holders would outlast the phone.

Only a refusal's wording and timing change. What is answered, and on what evidence, does not, so the leases are as safe as they were.

We thought of having every lookup wait 5 s. Then a log that is down would keep every app waiting that long. We also thought of saying so only once a sequencer had failed to answer, but with a leader that has gone dark that takes 500 ms, which is too late for a lookup that was passed on.

## With no leader for longer

After 5 s those lookups were still refused, though leased labels went on. Testers met that with all sequencers down beside a trial at rest. A phone of 0.4.0 met it in any slow election.

The lease cannot cover them. A sign-up below the fence writes a tombstone at once, and its account then lives in the new log. A server that is cut off meanwhile holds the same lease as one whose sequencers are all down, and would call that account absent.
`TestWithNoLeaderALabelBelowTheFenceIsRefusedOrAnsweredRightly` plays both runs. We took that for a proof that the refusal is right, and for an hour listed it as a limit. A reviewer, a model, showed that the cells can tell the two runs apart.

**The fix.** A server that still holds some lease, and whose leader has failed or used two thirds of its time, asks two questions after the request has arrived. It answers only if both come out right.

1. Most voting cells hold no epoch beyond the server's head and the epoch after it. That epoch has no write of the label and is not final, and the label has no tombstone at the head.
2. The new log, at a head that was its latest during the call, has no version of the label and no seal. The call is `used`, which is new.

A batch waits for the leader once, and then asks both for all its labels together.

**The argument.** It uses no clock, and the lease only keeps the manual's rule that lookups end with it. Suppose that a head with the label's tombstone was signed before the request arrived.

- If the server's layout names the cells that voted, one of those polled voted for that epoch, and holds it, since a replica counts only once it has earned its vote back. So the server holds it too, as a head or as the next epoch, and the first question fails.
- Otherwise the first may pass wrongly. But a mover writes a tombstone only after a signed head of the new log has the copy, and a sign-up is saved only by such a head. The second question sees every one of those. So no old value is given, and no saved value is hidden.

What is left needs both a change of voters that the server has not heard of, and a sign-up that has its tombstone and has saved nothing. The server then says "absent" from the old log, where the new one would say the same.

**Designs that we dropped.** The reviewer's had the lease name the voters, and the leader wait out a lease before it counted others. But a new leader has its own layout, so the voters would have to be in the Raft state, whose format cannot change in one release.
Each change of voters would also have taken two minutes. The new log's word alone hides nothing that was saved, but with no fault of the layout it lets the old log answer for a label that a phone has followed out of it, which the checker forbids.

**What is still refused, and must be.** The last epoch may have a head that one phone got before its server died. So a label with a write in that epoch cannot be answered. One that has its copy and no tombstone could be, but only on the cells' word alone.
Those are the labels in flight, a few seconds' work, while leases last 6 s anyway. So is every unleased label while the new log has no leader either, or runs an earlier build. All of them wait out an election as above.

**Tests.** `TestAbsentLabelsAreAnsweredForAWholeLeaseWithNoLeader` failed before, and `TestWithNoLeaderLabelsAtTheFenceAreAnsweredUntilTheyAreCopied` shows the rest. `TestWithNoLeaderAServerThatLacksATombstoneCallsNoLabelAbsent` fails without either half of the first question,
and `TestWithNoLeaderFormerVotersHideNoSignUp` without the second. `TestLeaderlessSeeds` teaches the simulation the fault. Of its first 16 seeds, five fail if the last epoch is not read, and one if the cells are not heeded. It changes no voters. It passed 200 fresh seeds from 7100000.
On real processes the ledger tester's scenario `leader` now passes with seeds 8105 and 8106, with and without lookup servers. It had 31 and 33 violations.

`TestWithNoLeaderInAMoveAnOldClientIsRefusedOnlyWhatANewOneIs` needs some lookups to be refused, and none was any more. It now takes the new log's sequencers too, with the same limits.

**What it broke.** `TestABatchGoesRoundAHolderWithNoLease` had passed only because a holder with no lease was slower to refuse a batch than its caller was patient. Now that a batch waits once, those refusals came back in time, and stood. They are now tried at another holder, as a single lookup's are.

**Cost.** Nothing while the leader answers in time. Without one, each such lookup costs the new log a read of one record, in calls that a server makes one at a time, and the server polls the voters up to 40 times a second. The new log's replicas then see labels that were looked up in the old one. Not measured.

### The review

A reviewer, a model that did not write the fix, found that the argument holds. It left two points, which the helper for servers then settled.

- **Nobody had checked that a voter shows its state before it votes.** It does, by our reading. `commit` syncs the disk, and then sets the cursor, the chain and the ballot under one lock, which both the status call and the task that votes take.
  A store that closes clears `Voting` with the ballot, and the next sets its cursor before it earns its vote. A re-cut that the server has not heard of is a change of voters, so the second question covers it.
- **The others also stood in for a leader that had halted.** That is [a bug](others-stood-in-for-a-halted-leader.md), now fixed.

## Tests and cost of the wait

A phone with 0.4.0 repeats a refused lookup for its 750 ms, and then gives up as before. It can also be refused where it was not: when a call to the leader takes 450 to 700 ms just after a quick one.

`TestLookupsOfAbsentLabelsWaitOutASlowElection`, `TestWithNoLeaderForLongALookupIsRefusedAtOnce` and `TestALookupWaitsOutAnElectionAndNoMore` show it. During an election each such lookup is sent about three times a second. We measured no other cost.
