# An owner's answers said the wrong thing of a recovery

Cases devices/01 and devices/04, class 1. Found by the tester of devices, a model.

**How it showed.** After a recovery from a backup, a device that had seen the lost value was given the revived one by `Own` with no flag. The example messenger
added its key to it, and contacts then took the revoked key for an ordinary one. And after a recovery that lost nothing, an outage of two seconds made `Own`
set `Reverted` with no error, so the messenger dropped every other device's key.

**Cause.** Lookups and owners' answers worked out the flag in two ways. The owner's left out what the device itself knew, and took a list of doubts that it
could not read for one that named the value. That had seemed the safe side, until an app acted on it.

**Fix.** `Own`, a conflict's winner and `Report.Owned` go through the lookup's own judgement, and fail as it does. If that has to read the copy, it sends the
owner's token, since a lookup token may not cover the label. `LookupVersion` fails too, and a save of version 0 ends as unknown, since it may be the repeat of a value that is listed.
The messenger also heeds its own note of a distrusted value, since acknowledging clears the flag. The Kotlin and Swift examples heed the flag.

**Argument.** No check is dropped. The judgement is the one that a `Lookup` of the same label would have made at that moment, and a call that fails there moves no base.

**What stayed.** If another device had edited the revived value before the owner looked, the edit was not flagged. That has [since been mended](an-owner-was-given-an-edit-of-a-revived-key.md).

**Seed 4,047,952** then failed, with "lost a key that it had verified, and was not warned". The device had been warned, by a conflict's winner with `Reverted` set and by a caveat that waited for `Monitor`. A later lookup showed a newer value, unflagged, as it
would after a flagged lookup. The search knew of the flag only on lookups, since no other call had set it. It now counts a flagged answer of `Own` or a conflict, and then requires the caveat from the next `Monitor` too. The client was not changed.

Its reviewer, a model, agreed that the client was right, and found the new rule weaker: with a planted bug, a lookup of the *same* value lacked the flag after a flagged `Own`, and passed. Now only a new value may lack it, and that bug is caught again.
One gap was older: the search excused a missing flag if the revived value was the phone's own write from before the backup. It has [since been closed](an-update-built-on-a-key-that-it-knew-revoked.md).

**Tests.** `TestAnOwnersAnswersSayWhatItKnowsOfALoss`, `TestAListOfDoubtsThatCannotBeReadIsAnOutage` and `TestMessengerAfterMishaps`.

**Cost.** After a recovery that lost entries, one request more for a conflict whose label is in doubt. Not measured.
