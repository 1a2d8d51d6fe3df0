# A new holder vouched for files that it had not read

The find lastcopy/01, class 1: a gap in [the repair in place](replicas-deleted-the-last-copy.md). Found by the last-copy tester, a model, who also proposed the call that mends it.

**How it showed.** An only cell was re-cut, and the old holder was down when the new one finished copying. A bit flipped in the new copy. The new holder restarted, or had not yet scrubbed that far. The old holder came back, was told
that the partition was kept, and deleted the last sound copy.

**Cause.** An open store reported its whole range as kept. But opening reads little of the files, and a restart forgets damage that was found. The argument had taken "passed a check once" for "is sound".

**Fix.** In each attempt that would drop partitions, the old holder first has the new one read every byte of each against its checksums, by the call `clone-reread`. An open store reads its journal too, once for each attempt. One
failure keeps everything. A store that meets damage so goes into repair, and copies from the old holder.

**The argument.** The call comes after the survey and can only keep more, so the reasoning about replicas that rely on each other stands. `nextRange` is the only way to a drop, and every partition outside the range that it returns
was read in that same attempt. A copy was verified in full when it arrived, and checksums show any change since. So damage that is older than the attempt no longer costs the sound copy. An unknown call counts as a failure, since a
replica of 0.4.0 vouches just as blindly, and a node that is starting may answer the same.

**What is left.** Damage after the reading hits a single copy, as at any later time. The reading goes through the system's cache, as the scrub does. A new holder that is itself between steps does not read its journal again, having
checked it when that step began. These were argued, not shown.

**Test.** `TestAPartitionIsNotGivenUpToAHolderThatHasNotNoticedDamage` flips a bit in a base, a delta and the journal. All three fail without the fix.

**Cost.** The new holder reads what it gained once more, unpaced and one partition at a time, and again at each attempt that then has to wait for something else. The old holder is out of service meanwhile. It also waits for a
new holder of 0.4.0 to be upgraded. Not measured.

**Runs.** The tester's script passes on real processes, with and without the restart, and so do 48 fresh seeds of every kind. The seeds were not taught this fault. A model that did not write the change reviewed it.

## Two more, from the tester of that fix

The hand-over tester, a model, showed both on real processes and wrote the change. We reviewed it and wrote the tests.

**handover/01, class 1.** A partition's file was removed from the running new holder's folder. The reading went through the open descriptor and passed, so the old holder deleted the last copy. The call now also
looks for each file's name. A missing base starts a repair. A missing delta only refuses, since a merge may just have taken it in. This too can only keep more. `TestAPartitionIsNotGivenUpToAHolderWhoseFileIsGone`.

**handover/03, class 2.** A new holder that was itself waiting reported damage and did not note it, so two replicas that were changing places waited for each other until a restart. It now marks the partition unsound,
and a folder that lacks one is not whole, so its next attempt copies it. A folder that is not whole claims to keep nothing new, so no further drop rests on it. `TestAWaitingHolderNotesTheDamageThatARereadFinds`.

**Cost.** One listing of the folder for each partition that is read again.

**What came of it.** The call still missed a removed journal segment, a file replaced by a rename, and a missing file at a waiting holder. It has since been replaced, with its tests, by [one rule](the-hand-over-had-no-one-rule.md).
