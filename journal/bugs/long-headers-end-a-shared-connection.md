# Headers over 64 KiB end a shared HTTP/2 connection

**Open.** It is K30, from [the edge's review](../edge-review.md).

**Cause.** net/http ends the connection, and not the stream, for headers well past the limit that it announces. So it takes a proxy that ignores that announcement, and has no lower limit of its own.

**Test.** `TestHeadersPastTheAnnouncedLimitCostNoOtherRequest` is expected to fail. The same exchange passes with 60 KiB.

**Options,** neither of which was built. A higher limit only moves the trigger, and lets each stranger's connection hold more memory.
A real fix decodes and discards the headers, to keep the compression's state. net/http has no setting for that, so it needs a filter of frames in front of it.
