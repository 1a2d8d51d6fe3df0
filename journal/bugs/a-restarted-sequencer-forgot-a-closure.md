# A restarted sequencer forgot what it had heard of a closure

**Found by** the guards' tester, a model, as a lead. Its fixer, a model, found the worse half while reproducing it in the simulation.

**How it showed.** One witness had missed a cancellation, and another was down. A sequencer that restarted and came to lead took the log for closed, and lookups stopped.
The other way round, one that had heard of a real closure restarted out of the witnesses' reach, came to lead, and granted leases.

**Cause.** [The earlier fix](a-closed-log-answered-again.md) kept both facts only in memory.

**Fix.** A sequencer stores them in `entries-closure`, and starts from that file.

**Argument.** The rule that joins a poll to what was known is unchanged. With the file, a restarted sequencer decides as one that was only paused. It acts on a poll before it stores it, so a slow disk delays no revocation.
A crash between the two loses one poll, as if that had been cut off. Release 0.6.0 would not keep the file up to date, and its name makes that release remove it.

**What failed.** The tester of the fixes to voting, a model, had a sequencer store a closure, miss its cancellation, and lead out of most witnesses' reach. It kept an open log shut.
Such a leader now hands over to a follower that says that it reaches most witnesses. A real closure is at most of them, so that follower hears of it. `TestALeaderThatMissedACancellationHandsOver` fails without this.
The next tester, a model, showed that it may hear too late: the heir granted leases for a second, until its own poll came back. A follower now declines while the poll by which it answers shows a closure that it has yet to act on.
That only delays a hand-over, by up to 3 s. `TestAClosedLogsHeirGrantsNoLease` fails without it.

**What is left.** A sequencer with a new disk, or a damaged file, knows only what the witnesses tell it. That is [the rest of K40](what-no-guard-can-tell.md).

**`fsck` passed a damaged file,** as the guards' tester, a model, suspected. The damage also stayed for as long as the log was open. `fsck` now exits with 1, and a start replaces the file.
`TestFsckFindsADamagedRecordOfAClosureAndAStartReplacesIt` runs real processes, and fails without the check.

**Tests.** `TestARestartedSequencerRemembersAClosure` and `TestARestartedSequencerRemembersThatAClosureWasOutvoted` fail without the fix.

**Cost.** Two syncs each time that a closure changes. A log that no witness has held closed writes nothing.
