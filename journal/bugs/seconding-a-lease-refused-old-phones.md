# Seconding a lease refused old phones that it need not have

Finds leases/01 and 02, class 2, and leases/03, class 3, by the tester of the leases, a model. They came with [the fix for frozen servers](wrong-clocks-stretched-a-lease.md), and were in no release. All struck only phones that send no time.

| Find | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 01 | With no fault, a follower 300 ms from the voters refused a tenth of lookups, and took 1.2 s over the rest. | Questions went one at a time, and each way had 300 ms. A distant follower also waited 250 ms for its upstream in vain, and a holder asked again for what was passed to it. | Questions overlap, and the first answer of the leader's and the cells' counts. A distant follower goes straight to the leader. A seconded lookup is passed on with the server's own time. |
| 02 | A cut-off server refused them all, and stayed ready for two minutes. | Readiness went by the lease alone. | It is not ready from a question that nobody answers until the next answer or lease. |
| 03 | Below a dark follower, they were refused for 0.3 s in each minute. | The poll of the cells went through the same dark relay as the lease. | Every server polls the voting cells itself, and the relaying call is gone. |

The fix of 02 had a fault of its own, seconds/01, class 2, which the next tester, a model, found. After a cut of 2 s every lookup server stayed unready for up to a sixth of a lease. Only a lookup or a renewal cleared that, and a balancer sends no lookup to such a server.
An unanswered question now wakes the task that renews, which goes on until it has a lease. `TestAServerThatRefusesOldClientsIsNotReady` had allowed 25 s for that, and now allows 2.

**The argument.** Each answer still comes from a question that was sent after the lookup arrived. A lookup gets the server's time only once it is seconded, and a batch only once all its lookups are. So that time stands for evidence already had, whatever the holder's clocks say.

**What it costs, and cannot avoid.** Such a lookup takes a round trip to the voters' site, where 0.4.0 answered in a millisecond. At 300 ms the median was 305 to 313 ms, and at 400 ms it was 404. A site that is cut off refuses old phones up to two minutes sooner, and its servers then say
that they are not ready, though they would still answer new phones. A server that is over 25 ms from the leader calls three voters up to 40 times a second while old phones ask. The other choice was to answer such phones on the lease alone, which can give a moved value.

**Tests.** `TestADistantServerMakesAnOldClientWaitForOneRoundTrip`, `TestAHolderDoesNotAskAgainForALookupThatWasSeconded`, `TestAServerThatRefusesOldClientsIsNotReady` and `TestAnOldClientIsAnsweredBelowADarkFollower` fail without the fixes. The three scripts pass, the first in three runs of three, and at 400 ms too.

**Wrong guesses.** We had tested a distant server only with delays of milliseconds. Our first mending gave the leader a head start that grew with its distance, and the next gave the poll 500 ms, which a first handshake at that distance outlasts. Each still refused a lookup or so in 300.

**Present labels in an election.** The tester also saw four of those refused to phones of 0.4.0, in a slow election while the fence advanced. A label at the fence has no lease, so it needs the leader as an absent one does, and such a phone gives up after 750 ms.
`TestWithNoLeaderInAMoveAnOldClientIsRefusedOnlyWhatANewOneIs` shows such refusals, and that sending no time adds none. We ran the tester's scenario twice on this code and once on 0.4.0, on an overloaded machine. That election had 0, 2 and 0 such refusals.
Elections that the load stretched to between 1 and 5 s had 11 to 50. The run of 0.4.0 met none so long while its fence advanced, so it is no control for those. We did not check the refused labels' ranks.

**A lead that we left.** The search that answers an update takes the server's own time, and is not seconded. A frozen server that is cut off could so name a moved value as a conflict's winner. That version did win, the draft's own answer to an update shows it with no lease, and nothing is saved.

After these fixes, 108 fresh seeds each of the moves, lookup servers and frozen servers passed, from 940000, and 400 each of the last two from 950000. `drill failover --scale 0.0002`, under the race detector and with phones that send no time, missed nothing.

**With real clients of 0.4.0.** The fix of seconds/01, and the renewal that a shorter lease wakes, had been tried only in the simulation. On a54d311 the scripts leases/01 to 03 and seconds/01 pass, with phones built from 0.4.0. So does the ledger tester's
scenario `leader` with that client and seed 8107: 70,812 calls through 14 losses of the leader or of all sequencers, at each stage of a move, with no violation. Labels at the fence [no longer need the leader](an-election-refused-absent-labels.md).

Renewals and the questions for the fence each had their own way of sharing calls that overlap. One helper now does both, with the same timing.
