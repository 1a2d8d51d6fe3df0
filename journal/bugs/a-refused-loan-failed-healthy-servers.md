# A refused loan made an edge take healthy servers for failed

**Found by** the request path's tester, a model, within half an hour of [one hop](../one-hop.md) landing. No release had it.

**How it showed.** Seven lookup servers were well, and the voters were down, within a lease. Once one label became popular, an edge's good lookups fell from about 2,900 to 190 in 6 s, those of other labels too.
An edge of 0.7.0 beside it failed none.

**Cause.** An edge spreads a popular label over servers that borrow its record. With no lender they refuse it as not held, and the edge passed that on to its table of peers as "no server answered".
So it left each of them for its own labels too. Those went to stand-ins, which could not borrow either.

**Fix.** The table gets the refusal as it is, and already knew that such a server is well. The repeat is still made only once.

**Cost.** That repeat no longer draws on the budget for retries, since the server did no work. So while a label's holders are both down and nobody lends, each of its lookups makes two tries.

**Test.** `TestAPopularLabelCostsNoLookupWhileNobodyLends`, which failed 276 of 8,000 lookups before.
