# `fsck` passed a sealed replica that had lost values

N17, class 3. Admitted in the journal, and listed by the model that collected the known bugs. Shown in the simulation.

**How it showed.** A label with a tombstone could lack its earlier values, and the check said nothing.

**Cause.** An erasure after the seal is in no epoch, so no head covers it. The files alone cannot tell an erased value from one that a faulty merge or donor dropped.

**Fix.** The check lists the labels that lack values, and `fsck` reads the erasures from the later logs, as the replica does. A label that is not among them fails it. If those logs cannot be
read, it says how many labels it could not check, and does not fail, since a backup must be checkable by itself.

We weighed a list of erasures in the replica's folder. It would be a new format, and after a repair or a spell on 0.4.0 it would be incomplete, so that `fsck` would call a sound folder damaged.

The command's help also told the operator to empty a damaged replica. That can destroy the last sound copy of its other partitions, so it now says to start it as it is.

**Tests.** `TestTheLaterLogTellsLostValuesFromErasedOnes` and `TestFsckFailsValuesThatNobodyErased`.

**Cost.** One more pass over a sealed replica's labels. Not measured.
