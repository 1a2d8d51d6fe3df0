# `init` removed a log's last copy

Found by testers of 0.7.0, all models, as restore/04, suspects/09 and cells/04.

**How it showed.** `init` removed a sealed log's only whole cell while the other was empty. Six runs with `--nodes-down` replaced every cell of a stopped log. One run replaced every lookup server.

**Cause.** Each kind of change had its own guard. The one that asked nodes passed over sealed and stopped logs, and the two that did not compared only names.

**Fix.** One rule, in `removal.go`, replaces `checkCopyStays` and `checkKeeperStays`: for each partition, a replica that stays must show that it has it up to the log's end.

- The end comes from a warm leader, from a sealed replica, or from most voting cells. A single answering replica cannot tell how far the silent ones came.
- A replica counts only for its own share. It may be handing anything else to one that is about to leave.
- A log whose voucher is unspent has never started, and needs no showing.
- A local cluster that is stopped is judged by names, as before. Its data stays in its folder.

The guards that keep a majority of voters or of witnesses stay, since they protect updates and not copies. I did not make a starting node compare its kept revision, as one report suggests:
with this rule no such revision can be written while the servers are stopped, and a node that slept through several sound changes must still start.

**Tests.** `TestAStoppedLogLosesNoReplica`, `TestASealedLogKeepsItsLastWholeCell` and `TestAllLookupServersGoAtOnceOnlyIfTheyAreDead`, which all failed with the rule taken out.
The three outside scripts and their controls pass.

**Cost.** A replica cannot be removed while the log is down, or once the voucher of a log that never started has expired. Its nodes must be started first.

## Two more ways, found by the tester of this fix

The tester is a model that did not write the rule.

**A demotion.** A stale follower was given a vote, the only whole cell was made a follower, and then removed. Each step passed, since the stale cell was by then most of the voters, and so vouched for its own end.
A voter that becomes a follower now counts as removed, and the voters that stay must show the end. A replica counts towards most voters only once it has earned its vote, which closes the same way round by two promotions.
`TestFollowersThatAreGivenVotesDoNotSayWhereTheLogEnds` has both.

**Lookup cells.** One revision could replace every replica of them, and phones were then sent only to machines with no data. `init` refuses that while any of the old ones runs.
We did not ask for a holder of each partition, as for lookup servers, since that would forbid shrinking a log's only lookup cell, which serves through the change. The test is `TestNoRevisionLeavesPhonesOnlyNewLookupCells`.

## Former voters

**How it showed.** A voter that was demoted kept its earned vote for as long as its process lived. A later tester, a model, promoted two such cells again once they were stale, and `init` believed them.
The check for a rollback, and a stand-in's poll of the voters, trusted the same flag.

**Fix.** `init` dates each vote that it gives, in the replica's `votes_since`. A replica reports the date under which it earned its vote, and earns it again when that changes or it has been a follower.
All three askers compare the report with their own files. The date is the replica's and not the cell's, so it covers one that is removed and listed again too.

**Argument.** Equal dates mean that every revision between the earning and the asker's lists the replica as a voter, which is what each asker had assumed. The change only withholds votes and words.

**Options not built.** Clearing the vote at a demotion misses a replica that was paused meanwhile. Clearing it at any skipped revision misses one that has yet to reload, and would take every vote at once when an operator copies two revisions together.

**Tests.** `TestFormerVotersThatAreGivenVotesDoNotSayWhereTheLogEnds` and `TestFormerVotersThatSleptThroughTheirTimeAsFollowersDoNotSayWhereTheLogEnds`, on real processes, fail without it. No test drives the other two askers with a former voter.

**Cost.** A replica of 0.7.0 reports no date. So if this release's `init` gives it a vote, its ballots count, but those three askers pass it over until it is upgraded.
