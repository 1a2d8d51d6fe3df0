# `fsck` calls a replica damaged that stopped while it caught up past an erasure

The find gains/02, class 3. **Open.** 0.4.0 has it too. Found by the gains tester, a model.

**How it shows.** A replica is down while a value is saved and later erased, and is killed while it catches up. `fsck` says that a value does not match its commitment. Started again, it catches up with no repair, and passes.

**Cause.** Its peers have blanked the value in their journals, so it has the version with no value before it has the erasure. The check allows a missing value only once that is erased. A repair, a vouch and `recover` use the same check, and each passes over that copy, which is safe.

**Why it is open.** Nothing in the folder tells this from a value that was lost, which the check is there to find. `fsck` would have to ask the running log whether the label was erased, as it does for a sealed one. It was found minutes before the last change of behaviour, and we have not tried that.

**Test.** `TestAReplicaThatStoppedBeforeAnErasureThatItsPeersHavePassesItsCheck` is marked as expected to fail.
