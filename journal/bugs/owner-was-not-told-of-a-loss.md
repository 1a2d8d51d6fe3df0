# A device that owned a label was not told of its loss

**Class 1** (client/08, forks/10) and **3** (forks/09). Found by the testers of the client and of forks, both models.

**How it showed.** A phone owned a label, and saw another device's revocation by a lookup. A recovery lost the revocation, and that phone alone was not warned. Nor was one that had signed out since.

**Cause.** A device keeps a label's last value in two places, its account and its contact. A notice read the first and ignored the second, and `Disown` deleted the first.

**Fix.** `State.LastVerified` takes the later of the two by their places. `Disown` leaves that digest in the contact. An owner's lookup is flagged like a contact's while the copy is unread.
The reverse is mended too: a copy that equals what a lookup had shown is reported as another device's change, and not as a loss. The empty report of forks/09 went when `Monitor` began to build its report last, and has a test here.

**Argument.** The check is of one digest against the recovered value, and can err safely in one direction only. So wherever the order is unknown, the digest is one that matches nothing: behind a tombstone, which hides the place of the value
before it; for a value carried from a log that the owner did not read to its end; and when an earlier notice left another digest uncompared. That warns only a phone that has lost entries. `Disown` does not raise the count of versions
that the contact is known to have, since some may be only claims, and that count can accuse a log.

**Tests.** `TestAnOwnerIsWarnedOfALossThatOnlyItsLookupSaw`, `TestAnOwnerIsNotWarnedOfAValueThatWasKept`, `TestADeviceThatHasSignedOutIsWarnedOfALoss`, `TestAMonitorThatCannotSaveStillReportsAfterARecovery`.
`TestRecoverySeeds` failed on 2 of 300 seeds before the fix. The search for dishonest logs had excused owners from the rule that a lost key is flagged, and no longer does. It then found, at seed 784, that an owner's lookup
went unflagged once another device had written on top of the revived key. At seed 9774 our widened rule was wrong: it held a phone to a value that it had since replaced itself. At 5001254 it wanted the flag on a value that the owner had saved after the loss. There it now demands the caveat from the next `Monitor`.

**A false warning that the fix brought** (alarms/04, class 3, found by the tester of alarms, a model). The digest that `Disown` leaves looked as if it came from an ended log, even once the device had saved again in the one that goes on.
Such an account now outranks its contact: `TestAnOwnersLatestValueInTheLogThatGoesOnIsNotCalledReverted`.

**An app that starts from the recovered log** (alarms/08, class 1, the same tester) ignored the notice, which ended none of its logs, and forgot the old log uncompared. A notice that leads to the app's first log is now followed,
and the heads of the forgotten logs are kept for it to judge: `TestAnAppThatStartsFromTheRecoveredLogStillFindsTheLosses`. That needs the notice in the app, as `public.json` has it. Otherwise there is only `CaveatSkipped`.

**Cost.** One digest for each label that was disowned, in apps with recovery keys. No new format.
