# A small replica refused a large page of monitoring for ever

**Found** by a tester, a model. After a thief had saved 40 values of 64 KiB, a replica of 64 MiB refused the owner's monitoring again and again, though it was idle.

**Cause.** The page takes 2.2 MiB, and one token's monitoring may hold about 1.25 there. A larger request was let in only if the server held no other request at all. A build that printed each refusal showed 48 KiB of other requests every time.

**Fix.** Such a request is let in if the rest of its pool holds at most a sixteenth of the memory, and lookups keep their quarter. A small replica whose bulk pool is never that empty still refuses it.

**Test.** `TestALargePageFitsBesideASmallServersOtherRequests`, which fails without the fix.
