# A slow archive left a false caveat

A lead of a tester, a model: after a recovery that lost nothing, two phones on starved cores got `CaveatUnproven`. We have no log of that run, but this cause gives just that symptom.

**Cause.** A lookup waits two seconds for the proof of its old head, and then stores doubt and the caveat. The next `Monitor` waits longer and proves the head, but still reported the stored caveat.

**Fix.** The caveat is withdrawn once no head of its log is left in doubt or lost.

**Argument.** A head leaves that list only by a verified proof that it leads to the notice's end, which is the same proof that would have prevented the caveat. `CaveatLost`, and any flag that was set during the doubt, stay.

**Test.** `TestASlowArchiveLeavesNoCaveatOnceMonitorHasProvenTheHead` failed before.

**Cost.** None.
