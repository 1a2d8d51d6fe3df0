# One bit voided a whole copy

Found by a tester of 0.6.0, a model, as admitted/12, and known before as K22.

**How it showed.** One flipped bit in a `log-tree` or a journal, or one lost manifest, made `recover` discard a whole folder. Two such folders made a log unrecoverable, though every byte survived.

**Cause.** A survivor was opened as a running store is, which fails at the first damage in what its partitions share.

**Fix.** A survivor has a replay of its own, in place of one store for each run of sound partitions. A partition that will not open, apply an epoch or agree with a head is given up alone. Damaged entries, epochs and heads are read from the other folders. Those are not trusted: the result must still agree with the survivor's own signed head.

**Test.** `TestASurvivorReadsRoundAnyFlippedBitOfItsLogTreeOrJournal` and `TestALostManifestCostsASurvivorOnlyItsPartition`. The outside script fails on 0.6.0, and passed unchanged.

**Cost.** A rebuilt log tree takes room under `TMPDIR`.

**Two places were left at first:** the journal's last record, and the file `store`. One bit there still voided a folder, which may be a partition's only copy.
Such a journal is now read up to its last sound record. Nothing shows where it ended, so the recovery asks for `--head`. A damaged `store` is replaced by the partitions that have files, and the signed head checks those.
`TestACopyWhoseLastRecordIsDamagedServesForANamedHead` and `TestASurvivorDoesWithoutItsDamagedListOfPartitions` fail without that. It costs nothing for a sound folder.

**Seen on the way.** The search of other copies for an erased value read partitions that had not been verified, and damage there would have ended the use of that whole copy. It now verifies them first.

**A young copy was still refused whole,** which was a tester's lead. A partition has no file until its first save, so nothing took the place of a damaged `store`. The range of the journal's last epoch now counts too, and the heads check each partition as before.
`TestAYoungSurvivorDoesWithoutItsDamagedListOfPartitions` fails without that. It costs such a folder one more reading of its journal, and was not shown on real processes.
