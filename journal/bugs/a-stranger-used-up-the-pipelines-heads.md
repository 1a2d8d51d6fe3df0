# A stranger used up every pipeline's heads, and pipelines took more memory than they were counted for

**N39, class 3,** known from the journal. Piped requests that need no token, such as heads, shared one account, so that strangers together count as one token. Any one of them could therefore fill it, and edge servers had to
ask for each head again over HTTP. Once a pipeline has shown a good token, that token's account now pays for its heads. Only those that have shown none share.

We tried giving each connection's first few requests an account of their own. `TestStrangersShareOneTokensMemory` failed, rightly, since many connections then take more than one token may. An edge server's first head still falls back on HTTP.
`TestAStrangerCannotUseUpAnEdgeServersHeads` shows the fix. An edge server's heads now count towards its own share of the processors.

**The lead that the gateway misses about 24 KiB a connection** is true of pipelines. We opened 1,000 connections of each kind, made one request on each, and read the heap and stacks after a collection. The figures include the caller's bare socket.

| Connection | After a short request | After one of 7,000 bytes |
| --- | ---: | ---: |
| HTTP | 27,733 bytes | 31,825 |
| Pipeline | 51,225 | 55,950 |

Each was counted as 32 KiB. A pipeline now takes two places, which `TestAPipelineTakesTheRoomOfTwoConnections` shows. So a server holds half as many of those, and as many phones as before.

**The lead that the refusal of over-long headers has no CORS header** is true, and we left it. The origin is among the headers that could not be read, and only listed origins may read a reply. The page sees a failed request in place of `too-large`, and loses nothing.
