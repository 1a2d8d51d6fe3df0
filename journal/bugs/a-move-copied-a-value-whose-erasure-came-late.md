# A move copied a value whose erasure had come late

**Class 1.** The author of [the late trail's fix](a-trail-that-came-after-the-notice.md), a model, had left it as a limit. Another showed it on real processes.

**How it showed.** A log is recovered from a backup, and a colleague's trail is put in the folder afterwards. `erasures` exits with 3, but `migrate start` exited with 0, and the third log served the erased value.
`recover` could then no longer apply the trail. Only a new `erase` was left, which also destroys what the owner has saved since.

**Cause.** Only `erasures` and `recover` compared the trail with the fill.

**Fix.** The check before any step that sends labels now includes that of `erasures`. That covers the dry run, a first or wider `start`, and `resume`. A pause, a lower rate and the seal send none, and are not held up.
The message names the log for `recover --to`, since by then the default is the successor that was added for the move.

**The other reading** of the lead did not repeat. One cell was stopped while 3,000 labels were erased, so `erase` exited with 3, and it woke during the move. No file of the new log had the value.

**What is left.** A trail that comes while a move runs does not stop it. `erasures` names its entries, and `erase` reaches every log. A folder that did not make the recovery cannot tell, as the manual's limits say.

**Test.** `TestNoMoveCopiesAValueWhoseErasureCameLate`, on real nodes, follows both ways on.

**Cost.** After a recovery, those steps read the whole trail, and fail at a file there that cannot be read. Not measured.
