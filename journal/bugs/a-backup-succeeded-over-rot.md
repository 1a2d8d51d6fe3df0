# A backup succeeded over a rotted layer

Found by a tester of 0.6.0, a model, as ledger/07, and known before as K18.

**How it showed.** After one flipped bit every run exited with 0, and no recovery could use the backup.

**Cause.** A run compared only the lengths of the objects that it kept.

**Fix.** A run reads all that it keeps, and copies damaged parts afresh. We rejected sampling, since most runs would still succeed over damage.

**Test.** `TestFaults/each_object_rots`, which [fails without the fix](recoverys-tests-without-their-fixes.md). The outside script, which fails on 0.6.0, passed unchanged in one run.

**Cost.** Each run reads the whole backup once. We did not time that.

**K18's other half stays open:** a thief's erasures pass into the backup. Earlier parts counted K18 as fixed, and overlooked that. We built no fix, since each that we could think of breaks the promise that an erased value leaves with the next run.
A thief who has the operator's folder makes the same calls and the same record as a colleague does. Heeding only the backup's own folder would keep every colleague's erased values, and so would a delay, which `--keep-erased` already offers.
Heeding only erasures that have a record stops no thief, who can write one. `TestABackupKeepsAValueThatAThiefHasErased` is the expected failure.
