# `vouch` missed a forgotten move, and other evidence

**Found by** its fixer, a model, who listed all that outlives a log's restore (K38). The last two rows were leads of the guards' tester, a model. Each reproduced on real processes.

| How it showed | Cause | Fix | Test, which fails without it |
| --- | --- | --- | --- |
| A log was restored to before or during its move. `vouch` started it, although the running successor had every account. It would have served replaced keys. | The successor's accounts were counted only if that log was silent, and this one remembered no move at all. | They are always compared with what the log remembers moving. | `TestNoWordStartsALogThatHasForgottenPartOfItsMove` |
| `reseed` went on from head 12 while a lookup server held a later one. `vouch` has the same check. | Such a server counted as holding the log's data, and so even excused a later head in `seen/`. | A server with no vote is evidence against the word. | `TestNoLogGoesOnBehindAServerThatDoesNotVote` |
| `seen/` could not be read, and `vouch` went on. | The error was dropped. | It refuses until the folder is mended or moved aside. | `TestNoWordIsTakenWhileTheFoldersHeadsCannotBeRead` |
| A notice that nobody had signed kept a log down, with no way on. | Any file at the archive's URL was believed. | It needs a sound signature, and the refusal says to remove a file that no operator made. | `TestAnUnsignedNoticeEndsNoLog` |

**Why no honest word is refused.** An account reaches the successor only if it is frozen or has a tombstone in the old log, or if a recovery copied it. A head counts its tombstones.
It does not count frozen labels, so the bound allows twice their expected number, plus 100. A recovery leaves a record in the successor, which turns the check off.
The successor is asked first, so a move that goes on meanwhile only raises the bound. A signed head needs most cells' votes, so no other server is ahead of every voter.

**What we did not do.** We cannot require the folder's own recovery keys of a notice, since a folder that missed the recovery may have missed those too.
So whoever can write to the archive can still delay a `vouch` until the file is removed.

**What is left.** A restore that loses fewer moved accounts than the allowance passes this check. [Another entry](what-no-guard-can-tell.md) has the rest of K38.

**Cost.** `vouch` makes one more call to each follower, and to both logs' sequencers. It was not timed.
