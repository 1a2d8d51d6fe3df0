# An unreadable header hid a whole segment of the journal

**Found by** a model, from a reviewer's lead that an unreadable *last* page would pass for a torn tail. We made each page of a journal unreadable in turn. The lead was wrong about the last page, and the first page lost data.

**How it showed.** A replica at size 30 whose peers were silent repaired itself to size 20, and replaced the segment that still had the later epochs. With one voting cell those may be the only copy.
`recover` also refused a copy with any unreadable page in its last segment, though another copy had that page. Both were shown in tests of the store, and not on real processes.

**Cause.** Damage is told from a torn tail by the marks after it, and a mark is known by the salt in the header. With the header's page read as zeros, no mark was found.

**Fix.** If the header is damaged, the mark is the last record in the segment that looks like one. The repair then knows how far the journal went, and waits for a peer. `recover` now needs only the end of the segment to be readable.

**Why it is safe.** A user's value could pose as that mark only if a power cut also took the true one after it. Every head is still checked by its signature, and every partition against the head.

**The last page.** A start and `fsck` call it damage, and `recover` refuses the copy. A repair with no peer goes on from the last record before it. That is a replica with an old disk, which earns its vote again.
It can drop the rest of what one sync covered. A voter syncs each epoch that it votes on, so more than that came from a peer or a sequencer.

**Our first fix** looked only at the segment's last 24 bytes. A tester, a model, showed on real processes that a power cut loses just those, since a mark follows its sync. The repair then still deleted 300 saved values.

**Tests.** `TestARepairKeepsTheRecordsAfterAnUnreadableHeaderThoughTheLastMarkIsLost`, `TestARepairKeepsTheRecordsAfterAnUnreadablePage` and `TestASurvivorReadsRoundAnUnreadablePageUnlessThatHidesItsEnd` fail without the fix.

**Cost.** None on a sound disk.
