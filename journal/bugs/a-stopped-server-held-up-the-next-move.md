# A stopped server held up the next move

Found by the tester of the lookup cells, a model, as cells/02, in plain use. Another tester, a model, confirmed the lead about late renewals on real processes. Class 3.

**How it showed.** A server got SIGTERM and was removed. The next move waited for it until the operator declared it off.

| Cause | Fix |
| --- | --- |
| A loading server knew no size, and the leader took its resignation for an old one. | The leader releases a matching process whatever size it names. The size counts only if the enrolled process is unknown. |
| Only a draining node resigned, so a stopped instance did not. | The follower resigns whenever it is stopped. |
| A renewal that had waited in a paused or cut-off upstream enrolled its server again. | Each renewal now names its process, and the sequencers remember for ten minutes which processes resigned. |
| A resignation had one try, which an election could outlast. | It is repeated for up to 5 s, while most sequencers answer. |

No command or snapshot changed, so sequencers of 0.7.0 compute the same state. A relay of 0.7.0 drops the new field, and its late renewals count as before.

**What failed.** The first design, in "Resign however a server stops, and enrol no late renewal", changed no call. It refused a released name until that had gone on asking for some seconds. A failed role resigned, and a superseded one did not.
A tester of the fixes, a model, broke it twice within half an hour:

- A replaced voter whose disk was full started, failed and resigned every 2 s. Each time that released the name, so the leader refused the healthy replacement, and every request that a relay shared with it.
- A replaced follower booted, enrolled, and exited as superseded. Its number stayed enrolled, so its replacement could never resign.

We had taken two processes under one name for a rarity, though it is what every replacement risks. In the second design nothing was refused, a failed role did not resign, and a superseded one did.
We also considered enrolling whichever process asked last. Stopping an old machine would then release its replacement half the time.

**The second design had a fault of class 1,** found by a tester of the fixes, a model. A follower was replaced, and its replacement took a lease and was cut off.
The dead machine booted, enrolled, heard that it was superseded, and resigned. That released the name, so a move ended while the replacement was frozen with its clocks.
A phone whose clock had stopped too then got a revoked key. We had thought that a resignation touches only its own enrolment, but a name has only one, and the last process to enrol takes it.

A superseded process now does not resign. It has proof that another process has run under its name, and cannot know that the other holds no lease.
To leave out a resignation only keeps a name enrolled, and that can only make a move wait. So the change cannot let the fence pass any server.

That brought the second fault above back, and an earlier machine that was stopped by a signal still released the name. [A later fix](an-earlier-machine-resigned-for-its-replacement.md) mends both.

**Cost.** Up to ten bytes for each server in a renewal. A copy of a resigned process's memory is not enrolled for ten minutes, and rests on the clocks meanwhile, as any clone does.

**Tests.** These fail without their fixes: `TestAServerResignsHoweverItIsStopped`, `TestARenewalThatWaitedInAPausedUpstreamEnrolsNoServerThatHasResigned`, `TestAResignationWaitsOutAnElection`,
`TestASupersededFollowerDoesNotReleaseItsReplacement` and `TestAnEarlierMachinesResignationsCostItsReplacementNoLease`.
The tester's script for the class 1 fault passes on real processes, as does its control. [The seeds and cases](../leases-after-the-fixes.md) are listed together.
