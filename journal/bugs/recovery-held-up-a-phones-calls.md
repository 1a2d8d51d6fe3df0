# After a recovery, one silent file or one refused label stopped a phone

**Class 2** (client/01, 02), and the lead about an aborted poll. Found by the tester of the client, a model.

**How it showed.** With the archive silent, every call waited 20 s for the tiles behind one gate, and a shorter deadline meant that none ever got through. A contact that the token no longer listed failed every `Monitor`,
which then closed no later log. A call that was aborted during the hourly poll for a notice left the phone on a thief's log for another hour.

**Cause.** Work that concerns one head or one label was a precondition of everything else, and an attempt counted whether or not it had ended.

**Fix.** An ordinary call waits two seconds for each tile, and takes silence for doubt, which is stored. Only `Monitor` asks again, and outside the gate. A label that is forbidden stays in doubt without an error, an owned one is judged by
what monitoring showed, and closing no longer depends on that step. A poll that its caller cancelled does not count. One that fails at once counts for ten seconds, and so does one that meets silence, which doubles each time
up to the hour. We had first seen only to the caller's context, and the tester of alarms, a model, showed that a phone which woke offline stayed with a thief (alarms/03, class 1, `TestAPollThatFailsIsSoonMadeAgain`).

**Argument.** Doubt is the verdict that keeps every comparison, so it can only add warnings. A forbidden label keeps its digest, and the app cannot be given its key except by a lookup, which compares it.

**Tests.** `TestASilentArchiveHoldsUpNoLookupAfterARecovery`, `TestALabelThatTheTokenNoLongerListsStopsNoMonitoring`, `TestACallThatIsAbortedDoesNotPutOffThePoll`.

**Cost.** A phone whose first call after a notice finds the archive slower than two seconds a file gets `CaveatUnproven`, and is warned of honest changes among the labels that it looks up before its next `Monitor`.
The limit is for each file, and not for the proof, so that a slow link alone does not cause that. Each `Monitor` asks once more for each forbidden label.
