# A burst of lookups was all refused

**Found** by the apps' tester, a model: apps/16. In JavaScript, 1,000 lookups that began together all timed out at an idle log.

**Cause.** Each call's patience ran while the one thread served the others.

**Fix.** Calls that read begin twelve at a time. Each gives its place up after a second, so a silent log cannot hold every place.

**Test:** the chapter "bursts". It fails with the fix taken out, as does the case on 0.6.0.

**Cost.** While a log is silent, a burst is refused at only twelve calls a second.
