# A revived key had no flag if its replacement had moved

toolshed/02, **class 1**. Found on real processes by the toolshed tester, a model.

**How it showed.** Owners replaced their keys after both logs' backups, and a move copied the new ones. A recovery from those backups was also given a surviving replica of the new log, which held them. New contacts got the revoked keys with no flag.

**Cause.** A first version past a later log's end was taken to replace nothing. That holds only if the log before ends with the same value.

**Fix.** The two are compared, and a label whose values differ is listed. It only adds flags. The client helper, a model, reviewed it.

**Test.** `TestANewContactIsWarnedOfAKeyWhoseReplacementHasMoved` fails without it. The tester's script now flags the half that its replica holds.
The seeds' model has the rule too, but none of 400 seeds failed without the fix. With it, 1,200 fresh ones pass.

**Cost.** Sixteen bytes for each such version, and one more scan of the earlier log if there is any. Not measured. A label is flagged falsely if that version is an overruled fill's older copy, and the log's chosen head precedes it.
