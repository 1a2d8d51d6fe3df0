# A phone on the shorter branch of a fork got no alarm

Case forks/90 (N13), class 1. We knew of it, and the forks tester, a model, showed it on running programs.

**How it showed.** The anonymous request was shown a much longer branch. The phone's own branch said that it was behind, which any lagging
replica may, and the phone only noted that it had not compared. The next comparison could be steered to its own branch, and pass.

**Cause.** The stranger's signed head was thrown away once no proof linked it.

**Fix.** Three steps follow a failed link.

1. Timestamps never go back. So if the longer head has a frontier entry, at or past the end of the phone's, that is older than that end,
   the two are a fork. The evidence is the two answers to a client with no view.
2. The phone shows the stranger's head to its log, which halts if it lacks it.
3. It stores the answer, and each `Monitor` tries the link again. No later comparison excuses it.

We first kept one such head. The tester of the alarms, a model, saw that a harmless one would then shield the next, so up to sixteen are kept,
and each until it is linked or its alarm has evidence.

**Argument.** Both timestamps in step 1 are under signed roots, so only a log that has forked, or let its time go back, meets it. Otherwise
the phone's branch must stay both shorter and older than the kept head. It is then refused as stale within `max_behind` of that head's
time, and if it grows past that size it must prove the head or refuse, which stays in `Uncompared`.

**Tests.** `TestAPhoneOnTheShorterBranchOfAFork` and `TestEachUnlinkedHeadIsKept`.

**Cost.** A few kilobytes of state while a head is unlinked, and up to two requests after a failed link.
