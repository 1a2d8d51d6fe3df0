# A second recovery forgot what the first had decided

**Class 1** (rescue/02, 03, 04) and **2** (rescue/05). Found by the tester of recovery, a model.

**How it showed.** After a theft, the next notice no longer said "stolen" or "diverged", and a sleeper took the forged key unwarned. With `--lost new`, the old log was read past its published
end. After a fill from the wrong head, the advice to "recover to a log after it" copied the rejected values on, since the newest source wins. A signature that was added after
publication never reached the archive.

**Cause.** Each run planned from its flags and from the ends in one source's records. Nothing else of an earlier run was an input. The archive was given the log's record, which is written once.

**Fix.** `history` gathers the folder's notice, the archive's, those in the sources, their final heads, and the fills that were never published, from a source's record or the folder's progress.

- The latest notice binds each end. `--head` may only shorten it, and then sets "diverged", because a phone that followed the first notice has dropped the head that it would judge by.
- The flags are inherited for good. A theft that an unpublished fill declared is kept too, so the fill's record now has that flag.
- Earlier logs are skipped only behind a source that had taken over. Before, a half-filled log that had been given a final head was enough.
- An unpublished fill from other heads stops the command until `--head` or `--lost` settles it. The default must not win: the first operator may have known of a theft.
- The copies of an overruled fill are dropped.
- `Publish` writes the union of the valid signatures in the record, the folder, the archive and the file. Phones compare only the content with the record.

**Why dropping loses nothing.** It drops a label that has one value, added after the fill's record, in a log that never took over. Such a version has three possible writers. The fill's
is what we mean to drop. A mover's, if the old log came back, equals the value before the tombstone, which the old log's copy supplies again. A user's is a sign-up that the old log sent on with a
tombstone at version 0, and those labels are kept by name. A second value needs the old log's tombstone, and is kept. An erasure is applied to what the old log had before it. A log that is said to be lost overrules nothing, so the fill's copies then stand in for it, but if this run declares a theft the command asks,
since `--lost` is also how a thief's log is discarded. Two seeds of `TestRecoverySeeds` raised that question. We first dropped the fill unasked, which could lose a sound one (`TestAFillStandsInForALostLogUnlessThatMayBeAThiefs`).

**Tests.** `TestASleeperIsToldAllThatAnEarlierNoticeSaid`, `TestAPublishedHeadBindsTheNextRecovery`, `TestAFillFromARejectedHeadCountsForNothing`, `TestOnlyTheOperatorOverrulesAnUnpublishedFill`,
`TestLaterSignaturesReachTheArchive`.

**Cost.** A phone that followed a notice of a theft hears of it again with each later notice, since the format cannot say which recovery it belongs to. After one divergence every later recovery makes
all phones compare. An overruled source is checked twice. Not measured.

**What lost.** Refusing, with advice to say `--lost new`, is simpler. In the middle of a move it loses the moved labels' updates for no reason.
