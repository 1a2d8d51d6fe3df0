# Thawed voters outvoted the phone's clock

Found by the tester of the suspects, a model, as suspects/01. Class 1.

**How it showed.** The host of two voters froze with its clocks. Both were replaced, the log moved, and the host thawed cut off. It gave a replaced key to a phone whose clock was right.

**Cause.** A phone's time that ended the lease only sent the server to the voters, and each voter went by its own clocks. The two earlier processes were a majority.

**Fix.** If any of the three clocks ends the lease, only the leader's word counts. Neither the voters nor the stand-ins answer for it. Those lookups share one paced question, and wait out an election.

We looked for the same mistake wherever a server's clocks or its peers stand in for the leader.

| Place | What we did |
| --- | --- |
| Past values with no leader, while the lease runs | The same two voters showed an erased value. The round now counts only for a request whose time is within that lease. |
| Past values after the lease, on the next log's word | They showed it again. The rule for a log's only voter now applies: the label has moved, and the next log has its copy unerased. |
| An owner's latest value | It needs the lease by the phone's time too, if the request has one. |
| A voter's word before any horizon | It now needs the asker's serial number, as it did after one. |
| The search that answers an update, and requests with no time | Unchanged. They have no third clock. `docs/security.md` says so. |

**The argument.** Suppose that one of the three clocks is right. A server then takes the voters' word only if its lease had not been over for two seconds when the phone sent the request.
It takes only words under that lease's serial number. If most voters could still speak under that number, the leader clears no rank until every such lease has been over for two seconds.
Otherwise most of them have acknowledged a later number and say nothing, or the number is current and one of those who answer has voted on each head. The leader's own word needs no clock.

**What failed.** The first fix used the test by which a server answers alone, which adds a second to the phone's time and counts from the server's last head. `TestATrialAtRestOutlivesItsSequencers` then failed:
phones with right clocks lost the last two seconds of each lease, which is most of a local cluster's three. "Let the voters second a lease until the phone's clock surely ends it" gave those back, and has the sequencers wait for them.
We also first refused past values at any server that had missed a revision. `TestAMovingLogWithNoLeaderShowsValuesUnderTheNextLogsLease` showed that this refused sound servers, and it would have missed a clone.

**What phones with fast clocks lose.** A phone that is ahead by more than what is left of the lease, which is 100 to 120 s by default:

- waits for the leader at each lookup, where it waited for the nearest two voters. The pacing adds up to 6 ms in a log of 30 servers, and up to 100 ms from 500. That is arithmetic, and was not timed.
- waits out each election, for up to 5 s, and is refused while there is no leader. It used to be answered until the server's lease ended.

Every phone is in that position at a server whose wall clock is as far behind, and once the log has signed no head for a lease. A lookup within its lease does the same work as before.

**Tests.** `TestReplacedVotersThatThawGiveNoMovedValueToATrueClock`, `TestReplacedVotersThatThawShowNoErasedValueToATrueClock` and `TestFastPhonesShareOnePacedQuestionToTheLeader` fail without the fix. So did 13 of the first 20 seeds of
`TestReplacedFrozenSeeds`, and the planted bug `outvoted-phone` keeps that true. `TestAFastPhoneKeepsTheLeaseWhileTheLogHasNoLeader` demanded the unsafe answer, and
`TestAFastPhoneWaitsOutAnElectionAndIsRefusedWithNoLeader` replaces it. [The seeds and cases](../leases-after-the-fixes.md) are listed together.
