# What no guard can tell

These are what is left of K38, K40, K41, W10 and W17. A model made the attempts, and each bug has an expected failure.

## A false word, with no evidence in reach (K38, and a colleague's word in K40)

We listed all that outlives a restore, and [found three more kinds of evidence](vouch-missed-a-forgotten-move.md) that `vouch` passed over.

What is left is a log whose every node has gone back, and a folder that has seen nothing later. That state is byte for byte the one after a blackout at the time of the backup.
A rule that refuses the one refuses the other, and a log could then never start after a blackout. Only the phones know more, and the log halts when one shows its head.

The files' times would expose a restore by copying, as they do for `up`. They would not expose a snapshot, and an honest move to new machines would need a second word. That is the same word again, so we did not build it.

`TestNoWordStartsARestoredLogOfWhichNothingKnowsMore` shows it.

## An abandoned log that reaches no closed witness (K40)

A sequencer now [remembers a closure](a-restarted-sequencer-forgot-a-closure.md) across a restart. One that never heard of it sees only silent witnesses.

We built the other rule, by which a leader grants no lease while most witnesses are silent. `TestAnAbandonedLogThatReachesNoWitnessGrantsNoLease` then passes, and three tests of the witnesses fail.
One is `TestLeasesOutlastDistantElectionsWhileMostWitnessesAreDown`, which is the promise that lookups outlast the witnesses. The two histories are the same to the log, so it can keep only one promise.
We keep the lookups. Two witnesses down is an ordinary fault, while the stale value needs a recovery from a log that still runs, and a phone that reaches it before the notice.

The sequencers could also look for the published notice, or ask the next log. We have not built either. Each would narrow the bug, and leave it for a log that is cut off from those too.

A log that does not reserve also goes on saving in that state. Stopping it would make it depend on its witnesses, which is the step that `reserve` asks the operator for.

## Emptied witnesses, beside a second copy of the log (K41)

We took out the hand-over by a witness of every name, so that most seats or the operator's word are always needed. `TestEmptiedWitnessesLetNoSecondCopyOfALogSign` then passes.
`TestLostWitnessesAreReplacedByEmptyOnes` and `TestOneWitnessCannotEndALog` fail, since updates stop until somebody vouches. So they would after any restart of a log's only witness.

Asking only about witnesses that start empty would be cheaper. But a disk that was restored to the stale copy's own head looks like a plain restart, so the fork would stay, and a lost volume would still stop a log with one witness.
The fork needs most sequencers and cells to run twice, or to be restored with their memory, and every witness of the later heads to lose them. We did not trade an ordinary fault for that.

## Scripts are not asked (W10, W17)

A person at a terminal [is asked](three-defaults-did-too-much.md) before `init` creates a log with no witness, and before a first `migrate start` moves everything.
A script could only be refused for want of a flag. The README of 0.6.0 gives `migrate start` with none, so a refusal in every folder would break its first example.

In the fourth part we built a narrower one, which spares the trial clusters of `up`. That breaks no example in the manual, but the manual documents both defaults, and scripts rely on them.
A search found 63 of the testers' scripts that might. We ran 16 of those, and 12 were refused in their set-up: eight at `migrate start`, and four at `init`. We did not land it.

A smaller default share would be worse. A script's `migrate wait` would pass with most labels unmoved, and its seal would then fail. No fix is left that keeps those scripts working.

Neither default loses or misstates anything by itself, and `init` and `status` both name the missing witnesses. The two tests in `cli/confirm_test.go` show what is left.
