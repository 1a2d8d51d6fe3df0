# A false vouch lost an erasure

Found by seed 104 of `TestRecoverySeeds`.

**How it showed.** A recovery asked for no waiver, and served a value whose erasure had been confirmed. We first suspected the seed's two failed erasures, which played no part.

**Cause.** To make a fork, the test restores a log with its witnesses, and its operator vouches for it, which the manual forbids. In this seed no other log had nodes,
so every keeper went back to before the erasure. Its only record was in a folder that the operator lacked. The voters then served, so the keepers called themselves refilled.
[The argument](../erasures-outlast-the-folder.md#why-it-is-safe) assumes that a log which was restored whole does not serve. That holds only while nobody vouches wrongly.

**What failed.** At first only the manual and the simulated operator changed, who brought the trails unasked. We argued that any refusal would also meet every honest blackout, and
that nodes would have to store their doubt. A tester, a model, then showed the leak on real processes (admitted/04, K39).

**Fix.** A vouch for a cold start first gives the keepers the folder's records and a note, in the set that they already keep. A recovery that meets the note asks for every operator's
trail, and for `--erasures-gathered`. Nodes did not change, and 0.6.0 passes over the note. The simulated operator is back to bringing trails only when asked.

**Cost.** One flag in any recovery of a log that has had a blackout. `vouch` needs one running replica. At first it also failed in a full or read-only folder, as a reviewer, a model, showed. The keepers' copy is now enough.

**Tests.** `TestAnErasureOutlastsARestoreOfAWholeLog` requires the refusal. Seeds 100 to 110 pass, and so does the case.

**What is left.** A vouch by the command of 0.6.0 left no note.
