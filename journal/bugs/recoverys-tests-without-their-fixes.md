# The recovery's tests, without their fixes

Many tests of this round's fixes to `recover` and `backup` had never been seen to fail. We took the key line of a fix out in a scratch checkout, 65 times, and ran its test.
That covered those in `backup`, `bucket`, the survivor's tests in `store`, the simulation's `recovery_*` files, and the refusal of `vouch` after a fill. In 60 the test failed.

| Taken out | Why the test passed | Now fails |
| --- | --- | --- |
| A recovery's own call of `matchLeaves` | The forgeries went only to `VerifyCopy`, which `backup check` calls first. So the fix of vault/14 was unguarded for `recover` itself. | `TestARecoveryMatchesItsCopiesToTheHeadItself` |
| The note of where a cancelled fill ended | The fill had one batch, so it ended in the usual way. | The same test, with a second batch |
| The bucket's client using `watchedConn` | The test made that connection itself. It does fail if a write no longer extends the deadline. | `TestTheClientWatchesItsConnections` |
| The sweep sparing later runs' objects | No simulated run was paused. | `TestBackupSeeds`, within 12 seeds |
| A failed run sparing what it may have committed | No simulated run outlived a lost reply. | The same |

Some fail for a lesser reason than the bug. Without the verdict, `TestACancelledFillTakesNoNotice` meets another refusal, that of a lossless fill whose log has signed again.

## Tests that had become weaker

| Test | Now |
| --- | --- |
| The saga took any demand for `--erasures-gathered`. | The demand must name a log and head that the operator vouched for. |
| `TestARecoveryClosesItsLog…` matched one error for three refusals. | `TestALogThatWasReopenedByForceHoldsUpTheNotice` has the other two, and fails without either check. The first also shows that a later update is kept. |
| The backup's tests repeated any refusal for a minute. | They take each step once. |

## Adapted scripts

Each passes, at its real check. No second reader had checked them when this was written.

| Script | Change |
| --- | --- |
| rescue/01, 08 | `recover` must first refuse, and then gets the `--head` that it names. |
| rescue/09 | It deletes the folder's record of heads before its false vouch, and says `--erasures-gathered`. |
| leads/15 | Step 5 gets `--head` and `--revive`. A refusal there no longer passes, and step 7 must refuse for the missed erasure. |
| vault/18 | It cancels from another folder, and [found a bug](a-cancelled-fill-sent-one-more-batch.md). |
