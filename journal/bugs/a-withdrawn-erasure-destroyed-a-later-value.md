# A withdrawn erasure destroyed a later value

Found by the last tester of the erasures, a model.

**How it showed.** `erase` stalled before its first write. The operator withdrew it, and the owner saved a new value. The command woke, destroyed that value, and exited with 0.

**Cause.** A replica asked for a second look only if the label had been erased or had arrived since the attempt began. Only that look reads the record, and so the withdrawal.

**Fix.** We removed that distinction. A replica now asks for the second look at any value that was saved after the starting size. The look also reads the folder's own notes, since a withdrawal succeeds even if no keeper hears of it.

**Argument.** An erasure can be withdrawn only once it has a record, which follows its starting heads. So a value that is saved after a withdrawal lies beyond them, and is destroyed only by its opening, after a reading of the record that began after the value was read.
Reading the record before each write would only have narrowed the window.

**Cost.** A label that is saved while the command runs costs a search. An owner who saves between each of three looks and its write keeps the last value, and the command exits with 3. All earlier values are destroyed.

**What is left.** A command that wakes still destroys the values that it began with, if nothing was saved since. Replicas cannot read the record, so nothing can stop that write.
A withdrawal from another folder counts only if a keeper that has it answers the command.

**Tests.** `TestAStalledErasureDestroysNothingOnceItIsWithdrawnWithNoMove` withdraws in four ways, one of which is a fill's note alone. All failed before the fix. `TestErasureSeeds` now withdraws stalled attempts.
If the second look passes over a withdrawal, its seeds 0 to 2 all fail. On real processes the value was lost before the fix, and is kept with it.
