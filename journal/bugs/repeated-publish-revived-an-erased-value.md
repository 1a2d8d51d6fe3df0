# Repeated publish revived an erased value

**Found** by a tester, a model: publish/03. A repeat with one file for `--refused` and `--replacing` revived an erased value.

**Cause.** The first run wrote the erasure's name into the list that the second read.

**The first fix** refused that, and a dump whose file is older than the list. A copied or piped old dump still passed, and our own script used such a copy as its fresh dump.

**Fix.** An old dump has the same bytes as a fresh one of an account that still exists, so no check of the file can do. The list now resolves no `erased` conflict, and such a row needs a `replaces` of its own.
A phone's write after the erasure used to turn the reason into `written`. A replica now says `erased` if the label's published version is wiped, which only a later erasure does.

**Rejected.** Requiring a greater revision than the refused row's still lets through a dump from between that row and the erasure. Refusing pipes misses copies.

**Tests.** internal/cli/testdata/publish.txtar and `TestAPhonesWriteHidesNoErasureFromARow` failed before. The script also runs the way on.

**What rests on the caller.** For the other reasons, `--replacing` is still the caller's word that the dump is fresh, as a row's `replaces` is. If a phone writes an erased label and the label then moves, the new log knows only of the write.
`TestAPhonesWriteAndAMoveHideNoErasureFromARow` is the expected failure. A mark on the copy would mend it. We did not build that, since a log that takes no revisions yet refuses marked copies, which would freeze those accounts in a move.

**Cost.** Erased accounts that return cannot be published in bulk by the list. A list that is copied after the dump is refused too. A replica reads one more version of a label that is in conflict.

**A tester, a model, found another way.** A label that is made and erased after the last backup is absent after the recovery, and its conflict is `recovered`. Only the record of erasures knows better, and that is encrypted, so neither a replica nor a publisher can read it.
Refusing those conflicts too would stop every lost account from being published in bulk, and so block the way out of a disaster. `TestARecoveryHidesNoErasureOfALaterLabelFromARow` is the expected failure.
