# A missing copy went unnoticed after two moves

Class 1, **open**. Seed 7181033 of the search for dishonest logs found it, in the round's last run. It fails on e771368d too. We did not try 0.4.0.

**How it showed.** The owner saves a key in log 0 and sleeps. Log 0 tombstones the label, and no copy reaches log 1. Both logs are sealed in turn. When the owner wakes, log 0 refuses to begin its ownership, once,
and that `Monitor` fails but closes log 1. Contacts are told by log 2 that the label is absent. Each later `Monitor` of the owner's succeeds with no alarm.

**Cause.** Not traced. The trace fails only with the refusal, so our guess is that the duty to find the copy in log 1 is lost when that log is closed before the tombstone has been read.

**Why it is open.** It was found too late for a change to what a phone checks, which needs an argument, a review and fresh seeds. No fix has been tried, and nothing suggests that none is possible. It has not been shown on real processes, which are honest.

**Test.** `TestAMissingCopyIsNoticedThoughItsOwnerIsRefusedAfterTwoMoves`.
