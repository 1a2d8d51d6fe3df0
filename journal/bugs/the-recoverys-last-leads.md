# The recovery's last leads

Four doubts that earlier testers and reviewers had left, all models. None was a fault.

**A drill that failed in its sign-up.** `drill recovery` with seed 31021 once ended there, at a load of over 200. Its log shows heads 10 to 15 s old, and nodes that did not answer, before any fault had been struck. We ran that seed again on two cores,
beside 60 busy loops, and it ended at the same step. The sign-up gives each update one call, and that call ran out of patience. The client said that it was refused, or did not know the outcome, and the independent check found no violation in either run.
So the machine was starved, and the drill was right to stop. We changed nothing. The same seed passes on a free machine.

**`init` cannot put a log back while the next is dead.** That repeats on real processes, if anything was erased while the log was out. It is right: the word that the log missed an erasure belongs in the next log, and silence cannot show that it is there.
It blocks no recovery, which needs only a copy of the earlier log. We recovered that way, and then put the log back. It showed no erased value, and confirmed no erasure. The refusal now names that way on.

**Which lost logs a device has told of** (3121fbd) had run only in simulated time. We made two recoveries on a deployment of `init` and `node`, the second with `--lost`, and then two moves. The phones were processes whose app began at a later log.
One met no notice, the first notice, the second, and the first again. It was warned once, at the second, and not again after a move or two updates of the app. A phone that shipped the notice was warned beside a stale archive, and so was a new one.

**`keepOwnedTombstones` runs at every load.** It fills in a commitment only where a contact has none, from the owner's verified copy of the same version. Today's client stores the commitment with every tombstone, so the function changes only what an earlier format left.
Limiting it to those formats would save one pass over the owned labels, and change no outcome. We left it.
