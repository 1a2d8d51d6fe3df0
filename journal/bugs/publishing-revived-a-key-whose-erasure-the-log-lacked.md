# Publishing revived a key whose erasure the log lacked

Found by three testers, all models: once as restore/11, and twice after a recovery.

**How it showed.** `publish --replacing` made an erased key current again. In restore/11, release 0.6.1 had moved a label that had no revision, and its conflict was `written`.
In the others the label was younger than the backup, so the recovery left it out, and its conflict was `recovered`.

**Cause.** A row's conflict went only by the marks in the log, and a missing mark was read as "never erased".

**Fix.** In a log that has a predecessor, the publisher asks the record of erasures about each conflict whose label has no revision. It also asks about `recovered`, for erasures of 0.6.1, whose recoveries left no mark either.
If the record cannot be read whole, the row waits.

| Option | Verdict |
| --- | --- |
| Call every such conflict `erased` | After a lossy recovery every new account has one, so no sign-up could be resolved unasked. |
| Have the recovery mark the labels | It has only their fingerprints. |
| Let replicas match fingerprints | The same key opens and makes records, which a keeper must not be able to do. |
| **Give the publisher that key** | Chosen. It can already write any label, and keepers take records only from an operator. |

**Tests.** `TestALabelThatARecoveryLeftOutStaysErased` and `TestALabelThatRelease061MovedWithoutARevisionStaysErased` fail without the fix. `publish_erased.txtar` runs it from a publisher's folder, with and without the key.
All three scripts and their controls pass.

**Cost.** `publisher/` must be copied again, and whoever has it can read the erasures' references. A batch with such a conflict makes one more call to a replica. A failed or withdrawn erasure also gives the reason `erased`.
