# A revived key reached a contact who had never seen its replacement

**Class 1** (N8). Admitted in the manual since recovery was built. Mended wherever the loss can be known.

**How it showed.** Alice revokes a key after the chosen head. A phone that first looks her up after the recovery gets the revoked key as an ordinary one, until she saves again.

**Cause.** Only a phone's own memory could reveal a loss. But a copy that goes past the chosen head, or lies on another branch, tells the command exactly which labels it takes back, and it threw that away.

**Fix.** The new log lists those copies in reserved records, and a lookup that returns a listed copy has `Reverted` set. It clears when the owner saves again, and the device whose update was lost is told to. A later recovery lists them anew.

A copy is named by eight bytes of its commitment. That depends on a secret opening, so the list tells nothing to someone who may not look the label up. The records form a trie with at most 256 names in each,
so a phone reads one small record, or three for millions of labels. They are written before `filled_by`, so every head that a phone accepts has them.

**Argument.** The check only adds a flag, or fails a lookup whose record could not be read. It stores nothing and accuses nobody. Absence is proved like any label's, so a replica cannot hide the list.
The records are not monitored: an operator who would show phones different lists could as well write none. Earlier apps never ask, and earlier replicas serve them like any record.

**Tests.** `TestANewContactIsWarnedOfAKeyThatIsKnownToHaveBeenReplaced`, `TestDoubtsListTheirCommitmentsAndNoOthers`.

**Cost.** While a recovered log is the live one, each process of an app makes one more lookup, the first time that it is given a version 0. The command scans once more each copy that has dropped heads, and holds the labels in memory. Not measured.

**What our first fix missed** (alarms/01, 02, class 1, found by the tester of alarms, a model). Only lookups were flagged, so an owner's device built its next value on the revoked key and cleared the flag for all.
Every answer is now flagged, `Monitor` tells the owner until it saves again, and the example publishes none of a flagged list. An owner's answer whose list cannot be read is flagged too. And a later copy that was given to a repeated run
was not listed. The list is written once, so that is now refused (`TestAFullTargetIsCheckedAgainBeforeItsNotice`).

A review by a model also found that an earlier log's dropped heads flagged a later log's sound value. A source's dropped heads now flag only the value that it, or a log before it, ends with (`TestAnEarlierLogsDroppedHeadsFlagNoValueOfALaterLog`).

**What cannot be known.**

- If only a backup survives, or a log is lost whole, no input mentions the lost update. Two directories that differ only in it give the command the same bytes, so no program can flag one and not the other.
- After a theft, a revocation past the chosen head is a signed entry like any forgery. Listing them would let the thief brand every honest key, and would warn against exactly the keys that the recovery has restored.
- A phone that has lost entries is warned of honest changes too. A copy does not say how old it is, and between branches there is no order to tell it.
- A forgery that was made and replaced since a phone last monitored is in a dead log, which proves nothing more. `CaveatRecovered` says so.

**Through a move.** At first the flag ended when the label moved on, since a move gave each value a new commitment. We took it that the mover would have to list the new one, in a trie that cannot grow. But a commitment
names no log. So a listed copy now keeps its opening when it moves, and `migrate start` copies the list as it is. The old log's replica looks each frozen label up in the list and hands the opening over, and the mover only passes it on.
A phone reads the latest notice's list from whichever log gave it a version 0. A recovery into a log that a move has reached adds the list that came with it to its own, so that the flags outlast even the loss of the old log.

*Argument.* The list is written before the fence first rises, so every head of the new log that has a user's value has the whole list, and an absent record may be remembered. A phone remembers records for each log apart. Only a label with one version keeps
its opening, so an owner who has saved again, even the same bytes, is not flagged in the next log. The opening is as secret as it was, and each log destroys its own at an erasure. An auditor of both logs can see that those few leaves belong together.
A node or a command of an earlier release drops the opening or the list, and the flag then ends as it used to.

*Tests.* `TestAWarningOfAReplacedKeyOutlastsAMove` now has six sequels, and `TestAMoveTakesALongListOfReplacedKeysAlong` a list that is split. `TestRecoverySeeds` has learnt which values must be flagged. The search for dishonest logs passed seeds 7700000 to 7702999, and both rolling upgrades passed.

*Cost.* A process of an app makes its one more lookup in every later log too. A move from any log but the first reads one record for each earlier log with each page, and each label once more if there is a list. One byte in two messages. Not measured.

**An app that ships a later log** than the recovered one read no list, since it has no notice to follow (devices/08, class 1, found by the tester of devices, a model). Such a notice, shipped or signed, now still names
the list. If it is another directory's, the list is absent. The test is `TestAnAppThatStartsAfterTheRecoveredLogStillReadsItsList`, and the cost is the same one lookup for each process.
The tester of proofs, a model, read that such an app gave no `CaveatRefilled` either. That repeated. Our first fix warned only a device that had yet to begin, and the tester of second fixes, a model, showed that an archive which failed at the first call then dropped the warning for good.
Our second stored one bit, and its reviewer, a model, showed that an earlier notice from a stale cache used that up, and that an app's update cleared it. The device now stores which lost logs it has told of, in format 5, as that reviewer proposed.
That only adds warnings, at 32 bytes for each such log. The tests are `TestAnAppThatStartsAfterTheRecoveredLogIsToldOnceOfALogThatWasLostWhole` and `TestAnEarlierNoticeDoesNotUseUpTheWarningOfALaterLoss`.

**What lost.** A flag in the notice or the value's envelope would stop earlier apps. One record for each label would double the lookups after a recovery. A filter of fixed size flags everybody once an hour's updates are lost. Naming a copy by a hash of its label and value would outlast a move by itself, but would confirm guesses at an erased value, and flag again an owner who had saved the same bytes.
