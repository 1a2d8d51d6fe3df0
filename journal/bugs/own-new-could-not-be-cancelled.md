# The wrappers' ownNew could not be cancelled

**Found** by the apps' tester, a model: apps/13. On a silent network it held a sign-up for 24 s.

**Cause.** It took no signal and no `Call`.

**Fix.** It takes a signal, and phones have `ownNewIn`.

**Test:** the chapter "mistakes". It fails with the fix taken out, as does the case on 0.6.0.

**Cost.** None.
