# After a recovery, one silent file or one refused label stopped a phone

**Class 2** (client/01, 02), and the lead about an aborted poll. Found by the tester of the client, a model.

**How it showed.** With the archive silent, every call waited 20 s for the tiles behind one gate, and a shorter deadline meant that none ever got through. A contact that the token no longer listed failed every `Monitor`,
which then closed no later log. A call that was aborted during the hourly poll for a notice left the phone on a thief's log for another hour.

**Cause.** Work that concerns one head or one label was a precondition of everything else, and an attempt counted whether or not it had ended.

**Fix.** An ordinary call waits two seconds for each tile, and takes silence for doubt, which is stored. Only `Monitor` asks again, and outside the gate. A label that is forbidden stays in doubt without an error, an owned one is judged by
what monitoring showed, and closing no longer depends on that step. A poll that fails at once counts for ten seconds, and so does one that meets silence, which doubles each time
up to the hour. We had first seen only to the caller's context, and the tester of alarms, a model, showed that a phone which woke offline stayed with a thief (alarms/03, class 1, `TestAPollThatFailsIsSoonMadeAgain`).

**Argument.** Doubt is the verdict that keeps every comparison, so it can only add warnings. A forbidden label keeps its digest, and the app cannot be given its key except by a lookup, which compares it.

**Tests.** `TestASilentArchiveHoldsUpNoLookupAfterARecovery`, `TestALabelThatTheTokenNoLongerListsStopsNoMonitoring`, `TestACallThatIsAbortedDoesNotPutOffThePoll`.

**Cost.** A phone whose first call after a notice finds the archive slower than two seconds a file gets `CaveatUnproven`, and is warned of honest changes among the labels that it looks up before its next `Monitor`.
The limit is for each file, and not for the proof, so that a slow link alone does not cause that. Each `Monitor` asks once more for each forbidden label.

## A poll belonged to its caller

The tester of handsets, a model, found two more of class 2.

- **handsets/01.** A call whose context ended before its patience did left without the poll that follows a failure. An edge server that gave each lookup 300 ms asked a dead log for up to an hour after the notice.
- **handsets/05,** which came with the fix above. A poll that its caller had cancelled did not count, so the next call began another. With the archive silent, every lookup with an abort timer under two seconds failed, and none asked the log.
  The tiles after a recovery did the same.

**Fix.** A poll now runs to its end on a task of its own, and a call only waits for it, for as long as its context lasts. So no poll is lost or begun again, and the code that told the ways of being cut short apart is gone. A call that
fails by its context starts one too, at most every ten seconds. The tiles are read on a task of their own too, which changes nothing, and the next call takes its verdicts.

We first had a cancelled call take the tiles for silent. The tester of pockets, a model, showed that one abort then made a recovery that lost nothing flag good keys (pockets/02, class 3, `TestACallThatIsAbortedDoesNotMakeARecoveryLookLossy`). A call that meets its
*deadline* there still stores doubt, as it always has, or a program that makes one short call would never get through.

We first added a second, background poll beside the first. It mended 01 alone, and was dropped when 05 came.

**Argument.** A notice counts only with its signatures, whichever task fetched it, and is followed only as a call begins. Calls still wait for an overdue poll, for what is left of its two seconds. So a silent archive costs that once in each
pause, and no longer once in each call.

**A test was replaced.** `TestACallThatIsAbortedDoesNotPutOffThePoll` had the first poll hang for good, and wanted the very next call to make another, which is the cause of 05. Its archive now answers half a second after the abort, and the next call must
still use the new log. A hung poll is repeated ten seconds after it began, as it is when nobody aborts, or once it is given up if it was `Monitor`'s. The others are `TestCallsThatRunOutOfTimeStillHearOfARecovery` and `TestASilentArchiveFailsOneAbortedLookupAndNotAll`.

**Cost.** A process whose calls keep running out of time asks the archive every ten seconds.
