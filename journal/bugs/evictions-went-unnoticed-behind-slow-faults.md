# Evictions went unnoticed behind slow faults

Known from [a review](../review-of-pages-and-memory.md), whose test was then eased.

**Cause.** The watcher surveyed mapped files only when the count of major faults rose. Linux does not count a fault that the runtime's signal to yield interrupts, which is any slow one.

**Fix.** It also surveys after 10 s without a reason.

**Test.** `TestEvictionsByTheSystemAreNoticed` has its plain read again. That failed only on a busy disk, so `TestEvictionsAreNoticedWithNoFault` has no read at all, and waits out its minute without the fix.

**Cost.** By arithmetic, under 2.5% of one core while a survey runs, since it rests 10 ms after each 250 µs. We have not measured it on a large mirror.
