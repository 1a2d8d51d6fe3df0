# An earlier replica ignored an erasure's condition

Class 1, in no release. It is what [the fix of latecomers/03](a-trail-that-came-after-the-notice.md) had left. Found in review of ea62151e by the storage helper, a model that had not written it.

**How it showed.** A late trail of 120 labels was applied while their owners saved new values. The new log's replicas ran 0.4.0, as they may in a roll. Three of the 107 confirmed saves were erased, and the command named none of them.
With this release's replicas, none of 110 was.

**Cause.** The condition travelled in a field that 0.4.0 passes over, and only a sentence in the manual stood in the way. The [rules for calls](../../internal/transport/protocol/README.md) forbid that for a field that must be obeyed.

**Fix.** The conditional erasure has an intent of its own, `EraseCopy`. Earlier replicas read intents strictly, so they refuse it, and the command says to upgrade them and repeat.

**Argument.** The intent goes unchanged from the replica that is asked to the holder, and each parses it before it does anything. So only a replica that knows the condition drafts the erasure, and no check beforehand can be outrun by a replica that goes back.
A refused run counts no entry as applied. What reaches the sequencers is the same write as before.

The condition itself held in review. The erasure and an owner's save are both drafted as version 1, so the leader takes only one, and the other is judged again at a later head. A repeat finds version 0 gone and writes nothing, even if the owner has saved since.

A reviewer, a model that did not write the fix, found it sound, and ran each cause of a recovery with a late trail on it. The dry run cannot foretell the refusal.

**What lost.** Asking every replica for its release first: a silent one may answer the write. A call with a new name: its refusal is temporary, so the command would retry for its whole patience.

**Test.** `TestALateTrailErasesNothingThroughReplicasThatCannotSpareASave` fails without the fix. On real processes the command now refuses replicas of 0.4.0, of 458bd2f, and a cell with one of 0.4.0 and one of this release. It goes on after their upgrade.
No save was lost in those three runs or in a fourth on this release alone, of 469 in all.

**Cost.** Erased values stay in a log of earlier replicas until those are upgraded. A recovery with nothing to erase does not send the intent.
