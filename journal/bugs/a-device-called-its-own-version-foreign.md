# A device reported its own version as another's

Cases forks/06 and reports/01, class 1. Found by the forks tester, and by the tester who tried other systems' bug reports, both models.

**How it showed.** A retired log came back, and the copy of the device's own earlier key in it was listed as a change. And a version that
the device had written was listed as another's erased one, if the account was erased and the log sealed before it monitored.

**Cause.** Both times the device had dropped what it needed to know the version by.

- A copy was compared with the account's last value, which had moved on since the log was skipped.
- An erased version is known by its commitment. That was read from the ownership, which after a page of closing keeps only the commitments
  that later ladders need. Version 1 is in those, and version 2 need not be.

**Fix.** A skipped log's track keeps the value that its copy should have. The verifier returns the commitment of each version in an answer.
Looking for the same mistake, we found that a value sent with no answer was forgotten when its log retired, so it is now kept as a duty.

Another device's last value in a log that returns can still be listed twice, once from each log. Both entries are true.

**Tests.** `TestADeviceKnowsItsOwnVersionsInALogThatComesBack` and `TestADeviceKnowsItsOwnErasedVersionWhenItClosesALog`.

**Cost.** 41 bytes of state for each track, with [the late copy's](a-late-copy-was-no-alarm-after-a-retirement.md).
