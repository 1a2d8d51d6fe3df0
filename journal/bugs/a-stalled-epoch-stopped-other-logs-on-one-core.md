# On one core, a log's stalled epoch stopped other logs' monitoring

Class 2. A tester, a model, pointed at the line, and we followed it to this effect in simulated time.

**How it showed.** On a shared server of one core, one log's epoch did not end, as when its disk hangs. Another log's monitoring was refused for as long as that lasted.

**Cause.** One core starts no monitoring while an epoch is applied. The fix for hung writes covered stalled turns, and an epoch holds none.

**Fix.** On a shared server, bulk work gives way to an epoch for one second at most.

**Test.** `TestOneLogsStalledEpochStopsNoOtherLogOnOneCore` fails without the fix.

**Cost.** There, an epoch that takes over a second shares the cores with bulk work from then on.
