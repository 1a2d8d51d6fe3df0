# Unread HTTP/2 replies shut an edge to other callers

**Found** by a tester, a model, in [the fix for their memory](unread-http2-replies-exhausted-an-edge.md), and in no release. Beside six connections with no token,
each with 1,000 unread replies, an edge of 256 MiB answered another caller with 503 until those replies timed out.

**Cause.** That fix made the handler wait until its reply was sent, so that the stream kept its place. But the request then kept its ticket too, and with it
a part of the scheduler's memory. Places are taken back from idle connections. That memory is not.

**Fix.** The handler closes its exchange before it waits. By then the rest of the reply is in a buffer of `net/http`, which the place pays for.

**A wrong guess.** We first thought that the places had run out, and had `evictIdle` prefer connections with stalled replies. The test for that passed without
the change, and the tester's script failed with it: a connection whose replies wait already counts as idle. We dropped that change uncommitted.

**Test.** `TestUnreadRepliesLeaveRoomForAnotherCaller`. Without the fix, 56 unread replies get the other caller refused. On real processes the other caller now gets
8 answers of 8, and 40 such connections take the edge to 199 MiB.

**Cost.** None is expected, since the same call only comes earlier. We did not time it.

**What is left.** By reading, a reply of over 4 KiB still waits for its window with its ticket, as it did in 0.7.0. It is in the known issues.
