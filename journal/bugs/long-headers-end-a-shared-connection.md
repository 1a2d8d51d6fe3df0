# One request's headers ended a shared HTTP/2 connection

K30, class 2, from [the edge's review](../edge-review.md) by a model.

**How it showed.** A proxy passed on over 64 KiB of one phone's headers. The edge ended the connection, and every other phone's request on it failed.
While fixing that we found a cheaper trigger: one control character in a header, in a request that has a body.

**Cause.** Each block of headers changes the table by which later ones are decoded. net/http stops decoding well past its limit, and so must end the connection.
For a forbidden character it resets only the stream, but does not note that the stream was opened, and takes its body for a fault of the connection.

**Fix.** A trimmer in front of net/http decodes each block with `x/net`'s HPACK, and passes it on as one frame that refers to no table. It skips any string of over 16 KiB as that arrives, and puts a filler in its place, which changes the table in the same way.
A block that is too long, or has a forbidden character, is replaced by one that gets only that request refused.

| Other option | Why not |
| --- | --- |
| A higher limit | It only moves the trigger, and lets each stranger's connection hold more memory. |
| Announce no table, and drop long blocks whole | A caller may use the table before it has read the announcement. |
| Rewrite only long blocks | Their fields refer to the table, so the trimmer must have followed every block. |

**Tests.** `TestHeadersPastTheAnnouncedLimitCostNoOtherRequest` was an expected failure, and `TestAControlCharacterInAHeaderCostsNoOtherRequest` failed until its own part of the fix.
`TestRequestsKeepTheirHeadersBetweenOnesThatAreTooLong` cuts a thousand random blocks into random frames, and `FuzzTrimmer` ran 140,000 inputs.

**Cost.** About 8 µs for each request over HTTP/2 with a new token, in one run on a busy machine. That includes decoding, which net/http is now spared. A connection takes 4 KiB more, and `golang.org/x/net` is a direct dependency.

**More triggers.** The next tester, a model, ended a connection with a capital in a header's name, and with trailers on a stream that had been reset. The trimmer now handles both, and `TestACapitalInAHeadersNameCostsNoOtherRequest` and `TestTrailersOnlyEndTheirStream` fail without that.
A repeated or misplaced pseudo-header before a body still ends it. The proxy writes those itself, so no phone can cause that.
So does a block of over 8 MiB, on purpose: the same tester noticed that our first form would decode one for ever. `TestAnEndlessBlockOfHeadersEndsItsConnection` covers that.
