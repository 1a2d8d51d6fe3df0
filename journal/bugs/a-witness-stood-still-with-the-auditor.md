# A witness stood still while the auditor was away

Class 3. It came with [the rule that a witness must be recent](a-stale-witness-cleared-a-fork.md), and was in no release. Argued by the ledger tester, a model, and then shown in the simulation. The gains tester, a model, reviewed the fix, and saw on real processes that a power cut needs nobody and a restore halts.

**How it showed.** An auditor was away for longer than `max_auditor_lag`, and the log then lost power. It needed `vouch`, though the manual says that it resumes by itself.

**Cause.** A witness asks for the same proof as a phone, which includes a recent head of the auditor. So it stood still while the log went on signing, and was rightly no longer counted.

**Fix.** When a replica of an audited log refuses that proof, the witness uses the new call `extend`. It gives the signed head and the log tree's proof from the witness's size, and nothing of the auditor. A replica of an earlier build does not know it, and the witness stands still as before.

**The argument.** The witness takes the head only if the log signed it, and the proof leads to it from a frontier with the root that it holds. That is all that its usual check establishes about history. Only a replica that serves gives it, as with the usual proof.
So the witness holds a later head than it would have, and a later head can only halt more restores. The rule of the cold start is unchanged. A proof that fails is no evidence of a fork, so the witness then keeps its head and shows it to the sequencers, as it did.

**Tests.** `TestAWitnessFollowsALogWhoseAuditorIsTooFarBehind` fails without it. `TestOnlyAProvenExtensionIsTaken` shows the refusals.

**Cost.** One more call after each refusal, in audited logs only. Not measured.
