# Two exports removed each other's drafts

Class 3. Two runs of `receipt record` at once were on the list of what nobody had tested, so we tried them.

**How it showed.** Of 150 pairs on one folder, 140 had a run that exited with 1, and in 35 both did and left no folder that verified. One message blamed the registrar's evidence. Of 60 pairs of `retire`, 16 had a run that failed. No run that exited with 0 left a bad folder, though
two that share a draft's name could.

**Cause.** A run takes any draft that it finds for that of one which was cut short, and removes or overwrites it.

**Fix.** The two commands take turns, by a lock in the operator's folder. It is not the lock of `init`, since an export can take hours and a recovery must not wait for it. Two operators' folders that name one `--out` are not covered.

**Test.** The script `retire` starts six runs together. Afterwards all 150 and 60 pairs succeeded.

**Cost.** One lock. Not measured.
