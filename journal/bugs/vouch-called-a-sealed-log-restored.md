# `vouch` called a sound sealed log restored

Class 3, found by the tools' tester, a model. After a power cut, a needless `vouch` for a sealed log said that its disks were from before the seal, and advised `init --lost`. That would have stranded phones.

**Cause.** It took any recorded seal to show a restore, without asking whether the log knew of it.

**Fix.** If the log's leader is sealed, the refusal says that no vouch is needed. If no sequencer of that log answers, it still gives the old advice.

**Test.** `auditor.txtar`. **Cost.** One call, on the way to a refusal.
