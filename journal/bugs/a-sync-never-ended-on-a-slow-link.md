# A Sync whose reply took over 30 s never ended

**Found** earlier, and listed in the known issues. The server cut the reply off, no label was answered, and a repeat did no better.

**Cause.** Every round asked for up to 500 labels, whatever had become of the last.

**Fix.** Once a round is given up after at least 32 KiB of a reply had come, the call goes on with a quarter as many labels at once, down to one.
A failure that brings no such bytes ends the call as before, so an outage is not tried again at each size.
Our first version also went on after a link had stood still, which broke the bound of 10 s in `TestASyncOnASlowLinkIsWaitedForAndSentOnce`. An attempt must now have failed.

**Test.** `TestASyncEndsThoughLongRepliesAreCutShort`. Its link now reports progress as the real transport does, and with that alone it still failed.

**Cost.** None until a reply breaks off. Each call learns the size afresh, and first spends its retries on the whole reply.
