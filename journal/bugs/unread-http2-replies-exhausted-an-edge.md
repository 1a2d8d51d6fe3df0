# Unread HTTP/2 replies took an edge far past its memory

**Found** by a tester, a model. With no token, 40 connections of 1,000 streams and no window took an edge of 256 MiB to 671 MiB.

**Cause.** A stream gave up its place when its handler returned. `net/http` sends a reply of under 4 KiB only after that, and waited a minute for a window, counted by nobody.

**Fix.** The handler flushes its reply. A stream that finds no room is refused with a limit of 250 ms, and is reset once 256 such refusals are under way.

**Cost.** A short reply now ends with an empty frame of its own. We did not time that.

**Test.** `TestAStreamKeepsItsPlaceUntilItsReplyIsRead`, which fails without the fix.
