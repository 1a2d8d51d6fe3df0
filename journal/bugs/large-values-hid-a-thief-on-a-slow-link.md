# Large values hid a thief's key from an owner on a slow link

**Found** by the clients' tester, a model. A thief saved 16 values of 64 KiB and then its key. At 256 kbit/s, four calls of 20 s reported nothing, while a contact got the key in half a second.

**Cause.** The owner always asked for a page of up to 1 MiB, and the search that shows the current value came in the same reply.

**Fix.** A reply about an owned label that breaks off after 32 KiB sets a stored flag, which lasts until monitoring next finishes with that log. While it is set,
the owner first sends the search alone, and reports its value if that is new. It then reads one entry's versions in a round, and twice as many after each round of small values.

**A wrong guess.** We meant to shorten a descent's page by `Wanted`. That ends a page only past the last distinguished entry, so it does nothing for a phone that has slept.
Nor would any paging be enough: the protocol sends an entry's versions together, and the thief chooses how many those are. Hence the early report.

**Why it is safe.** No check changes. The draft's questions about versions already stand in for a descent, and prove as much. The early report rests on a
verified search and moves no ownership on, so the version is still read and judged in its turn. Its early report is then retracted, so that the app sees it once, in order.
It is not made for version 0, which may be a copy, or for a value that is the device's own, expected, or from before it joined. An update that races with the
search changes the account, which voids the round. The search goes alone once in a call, so a log cannot use it to renew a delivery's patience for ever.

**Tests.** `TestAnOwnerOnASlowLinkReadsLargeValuesAFewAtATime` and `TestAnEntryThatTheLinkCannotCarryHidesNoCurrentKey` reported no change without the fix.
`TestTheOwnersOwnValueBehindLargeOnesIsNoChange` guards against a false report. The simulation's links cut no reply part way, so it has not been taught this fault.

**Cost.** Nothing until a long reply breaks off. That call is still lost. The next takes one more round trip for each owned label, and one for each entry with large values.
An early report that the app has acknowledged comes again until the device has read up to it. The state's unreleased format gains a last, optional field.

**Still open.** Closing a sealed log has no smaller page, and a label that has moved shows only its tombstone. `TestLargeValuesInASealedLogHideNoKeyOnASlowLink` shows that.
