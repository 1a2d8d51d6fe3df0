# A trail that came after the notice was never applied

**Class 1.** The author of the trail's earlier fix, a model, had left it as a limit in the manual. Another showed it, in simulated time and on real processes.

**How it showed.** A log is recovered from a backup, and a colleague's trail is put in the folder only after step 7. The erased values are served again for good. `erasures` calls each erasure complete, and `recover` exits with 0.
A further recovery or a move carries the values on. The same happened in two narrower cases: the filled log died before step 7, or it was recovered from a backup older than the step that applied the trail.

**Cause.** Step 7 looked for new entries only until the notice was recorded. After that the trail cannot see the values: it covers what is older than an erasure, and the filled log's copies are younger.

**Invariant.** An erasure that a dead log took is applied to the copies of its values as soon as `recover` runs with it in the trail, or that run refuses. No value saved since is destroyed for it unasked.

**Fix.**

- `recover` applies such entries after step 7 as it did before it, from the same copies, and refuses without them. Erasing the labels again settles an entry too, and is the way on once a move from that log has begun.
- It first asks the log whether each label has a second version. An erasure destroys every version, so those labels are named and left to the operator.
- `erasures` exits with 3 for an entry that the latest recovery lacked.
- A fill now notes the trail before its first copy, as well as at its end. A further recovery uses the first list for a copy of that log which is older than the last write. It asks about each entry that the list lacks, if one of its labels still has a first version that opens.
  If the folder has no list for a published fill, as when a colleague or 0.4.0 made it, it asks about every entry from before that fill.
- If the filled log died before its notice, and the logs that it was filled from are read again at the same heads, nothing is asked (runbook/03, by the tester of the runbook, a model). Its copies of the trail's labels are passed over, as those of an overruled fill are, and the originals are judged.
  A copy that is a mark of erasure, or that has a later version, still counts, so that brings nothing back.
  At first that also dropped such a copy's place in the fill's list of replaced keys. We saw it on reading the change again: `TestAnUnpublishedFillStillWarnsOfALabelThatTheTrailNames`.
  It also passed over a sign-up that the old log had sent on after the fill, if that log's copy was older, as the tester of the runbook suspected. A copy is now passed over only if its original is there with the same bytes, so nothing can be lost by it:
  `TestASignUpAfterAnUnpublishedFillIsKeptThoughTheTrailNamesIt`.

**Argument.** A label is erased only if the copies show its last value to be covered, by the same rule as in the fill, and the running log compares its version 0 equal to that value, and has no version 1 at its leader's latest head.
The erasure carries that value, and the holder makes it only while it is the label's sole version. The leader commits a write only if the label has not changed since the holder looked, so of the erasure and an owner's save one loses, and is judged again.
The entries count as applied only once all of that has ended, so a run that is killed or refused is repeated whole.
A further recovery no longer has the files that would say whether a first version is the erased value or a later sign-up, so it only refuses, and erases on `--erasure`. An entry is late only if it was sent to a log that has since been abandoned, or was killed before the fill began. So an erasure that fails after step 9 is not mistaken for one.

**What our first fix missed** (latecomers/01, 01b, 02, 03, 04, all class 1, found by the tester of late trails, a model, and in no release).

| Case | It showed | Cause |
| --- | --- | --- |
| 01, 01b | A further recovery counted an entry as applied, though its value had moved to the target, or lay in a sealed log behind a later one. | We asked only about the value that would be copied. |
| 02 | An erasure that was killed was not late, even if it was named. | We wanted a log to have taken it, and such an entry records none. |
| 04 | From a colleague's folder, an unpublished fill passed unasked. | We knew of a fill only by the folder or a notice, and not by the copy's own record. |
| 03 | A save that was confirmed while the trail was applied was destroyed. | The look and the erasure were two steps. We had argued that away by analogy with `erase`, but there the operator stops the tokens first. |

The first four had one root: each condition narrowed the question to the cases that we had thought of. Now a further recovery asks whenever a label of such an entry has a first version that opens, whatever follows it, and `--erasure` removes that version wherever it is: in the copy,
in the sealed logs, or in the target. Only 03 needed a new mechanism, which is the condition on the erasure. It can only make a replica erase less. An earlier replica ignored it, and [now refuses it](an-earlier-replica-ignored-an-erasures-condition.md).
The tests are `TestAFurtherRecoveryErasesALateValueThatHasMovedToItsTarget`, `TestAFurtherRecoveryErasesALateValueInASealedLogAndKeepsTheNext`, `TestALateErasureThatNeverRecordedItsOutcomeIsAskedAbout` and `TestALateTrailSparesAValueThatIsSavedWhileItIsApplied`.
`TestRecoverySeeds` cannot reach these, since it brings each trail straight after its notice.

**Seed 840,264** then failed, the only one of 840,000 to 841,499 (class 3). To apply a late trail, the command planned the fill again as if `--stolen` had been said, whenever the notice told of a theft. If the notice had only inherited that,
it asked whether an earlier fill was a thief's, and no flag could answer. The second plan now declares no theft, since only its erasures are used: `TestALateTrailAsksNothingAgainAboutATheft`.

**Tests.** `TestATrailThatComesAfterTheNoticeIsApplied`, `TestALateTrailDestroysNoValueThatWasSavedSince`, `TestALateTrailIsSettledByErasingItsLabelsAgain`, `TestAFurtherRecoveryAsksAboutWhatAnEarlierFillLacked`, `TestAnUnpublishedFillIsJudgedByATrailThatCameAfterIt`, and on real nodes `TestATrailThatIsBroughtAfterARecoveryIsNamedAndApplied`.
`TestRecoverySeeds` now keeps half of its erasures in a colleague's trail. With the fix taken out, 6 of 150 seeds fail. With it, seeds 820,000 to 822,399 pass on 64832f9.
On a deployment of `init` and `node` we brought a trail after step 7 of a fill by this code and by 458bd2f, and before step 7 of one by 458bd2f and by 0.4.0. Each was refused without the copies, and applied with them.

**Cost.** One more file for each fill. Two questions for each label that a late trail erases. `erasures` reads the whole trail once a folder has published a notice. Not measured.

**What lost.** Giving the late erasure a trail entry of its own would protect it from a later recovery with no new file. But that entry is younger than everything in the dead log, so a recovery from better copies would erase a later sign-up there.
Applying a trail with no copies needs a scan of the running log, and cannot tell a sign-up from the erased value.

**What is left.** Nothing acts on a file that is merely put in the folder, or never brought. A fill by release 0.4.0 kept no list, and another operator's folder lacks it. There only a further recovery notices a late trail.

**The review** of ea62151e and f0e0a78a is in [an entry of its own](a-late-trail-was-counted-as-applied.md).

**Since then.** [Erasures outlast the operator's folder](../erasures-outlast-the-folder.md) takes up what this entry left open.
