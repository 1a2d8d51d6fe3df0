# A stopped server held up the next move

Found by the tester of the lookup cells, a model, as cells/02, in plain use. Another tester, a model, confirmed the lead about late renewals on real processes. Class 3.

**How it showed.** A server got SIGTERM and was removed. The next move waited for it until the operator declared it off.

| Cause | Fix |
| --- | --- |
| A loading server knew no size, and the leader took its resignation for an old one. | The leader releases a matching process whatever size it names. The size counts only if the enrolled process is unknown. |
| Only a draining node resigned, so a stopped instance or a failed role did not. | The follower resigns whenever its context ends, unless it was superseded. |
| A renewal that had waited in a paused or cut-off upstream enrolled its server again. | A released server is enrolled again only once it has gone on asking for a second, or for five after a resignation. It gets no lease until then. |

The leader alone changed, and no command or snapshot did, so sequencers of 0.7.0 compute the same state.

**Why not ignore late renewals.** A renewal names no process after the first, and a second process under the name may really be asking. It must not get a lease unenrolled, and refusing it for good would spoil every request that its relay shares with it.
Late renewals come in a burst, and a running server keeps asking. A wrong guess only enrols a server that has gone, which is safe.

**Cost.** A running server that is wrongly declared off has no renewal for a second, and its relay's renewals fail now and then in that time. A role that fails waits for one more call to the leader before it exits.

**Tests.** `TestAServerResignsHoweverItIsStopped` and `TestARenewalThatWaitedInAPausedUpstreamEnrolsNoServerThatHasResigned` fail without the fixes. `TestAServerThatIsDeclaredOffAndKeepsAskingIsEnrolledAgain` guards the other side.
[The seeds and cases](../leases-after-the-fixes.md) are listed together.
