# The client's leads that were no new bug

Each was read from the code or seen once, by a tester, a model. Two others repeated: [a thief's successor under a
pin](a-pin-confirmed-a-false-end.md), and [a returning log's fork](a-proven-fork-was-forgotten.md).

**Closing a log with 700 versions of one label was not seen to finish.** It did not repeat. `TestALogWithHundredsOfVersionsOfOneLabelIsClosed`
passes on 0.4.0's client too, and the apps tester closed 800 versions on a running cluster in under a second.

**A batch's refusals from a holder with no lease are not tried at another.** The code is as the lead says, but it did not repeat in the
simulation. We cut a replica, and then a lookup server, off from the sequencers until its lease ended, and made ten syncs of 40 labels through
each other server. All succeeded. Such a holder waits 700 ms for the leader before it refuses, and its caller goes to another holder after
600 ms. That rested on two constants, and `TestABatchGoesRoundAHolderWithNoLease` failed when [a later fix](an-election-refused-absent-labels.md) made the holder quicker. Such refusals now go to another holder.

**`Monitor` failed widely while the new log was down and under 1% had moved** (case apps/08, class 3). It repeats, and is [mended as far as it can be](monitor-needed-a-log-that-nobody-was-sent-to.md).

**Hundreds of `LookupVersion` calls for a missing version end in "no replica answered in time".** The storage engineer, a model, saw this in the
simulation, and it repeats at the 264th call in a row. Each "not found" is taken to three replicas, which spends the budget of retries, and
without budget a retry has to wait longer than a lookup does. That is the documented limit, and the refusal says to try again. Only its text is misleading.

**Two leads of the last testers, both models, repeated:** [a Node process that lingered](node-lingered-after-close.md), and [an edge server's scan of its caveats](monitor-never-ended-on-a-busy-server.md#after-a-recovery).

**Five more came from the reading of the tester of handsets, a model.** All are mended.

- In JavaScript, acknowledging one report dropped those of calls that had *begun* earlier, and one of those could hold more. Acknowledging it then did nothing. They are now kept in the order in which they ended. The chapter `overlaps` shows it.
- An app that ships a later log was told of a log that was lost whole once more at the next recovery. `TestAnAppThatStartsAfterTheRecoveredLogIsToldOnceOfALogThatWasLostWhole` now goes on to that.
- The example messenger did not sync its key, its unfinished edit or its notes, so a power cut could lose an edit that had been sent. It does now. No test cuts its power.
- A `Progress` callback that waits for a lookup on the same client would hang if a notice came just then. [It did](a-progress-callback-could-deadlock.md).
- A new install whose lookups are all cut off within a second may never get to a retired log's archive. [It did not](short-lookups-never-passed-a-retired-log.md).

**The npm package was 1.2 kB under its test's limit of 2 MB.** Its build no longer stamps the commit, so every checkout gives one size. `GOEXPERIMENT=nogreenteagc` has saved 12 kB. If a later Go drops that setting, the build
fails and says so. Taking `regexp` out of its imports saves only 400 bytes.

## Limited tokens and a loss

Two testers' checkers wanted `CaveatReverted` from the last `Monitor` for every lost value that a phone had seen, and did not always get it with limited tokens. No warning is missed. A contact that has left the token's list cannot be looked up, so
the phone keeps the key that it had verified, is never given the revived one, and compares it at the next lookup that is allowed. [The manual](../../docs/recovery.md) says so.

We ran the tester of devices' load on four clusters, and limited every token just before a recovery that lost six seconds, with a move before or after it in three. Phones had seen 371 of the lost values. For 311 they had the caveat, which includes every
owned label, every listed contact and every label that they had been given again. The other 60 were unlisted contacts. Once the token was widened, the first lookup of each had the flag, and the next `Monitor` the caveat.
