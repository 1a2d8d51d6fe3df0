# A refused loan made an edge take healthy servers for failed

**Found by** the request path's tester, a model, within half an hour of [one hop](../one-hop.md) landing. No release had it.

**How it showed.** Seven lookup servers were well, and the voters were down, within a lease. Once one label became popular, an edge's good lookups fell from about 2,900 to 190 in 6 s, those of other labels too.
An edge of 0.7.0 beside it failed none.

**Cause.** An edge spreads a popular label over servers that borrow its record. With no lender they refuse it as not held, and the edge passed that on to its table of peers as "no server answered".
So it left each of them for its own labels too. Those went to stand-ins, which could not borrow either.

**Fix.** The table gets the refusal as it is, and already knew that such a server is well. The repeat is still made only once.

**Cost.** That repeat no longer draws on the budget for retries, since the server did no work. So while a label's holders are both down and nobody lends, each of its lookups makes two tries.

**Test.** `TestAPopularLabelCostsNoLookupWhileNobodyLends`, which failed 276 of 8,000 lookups before.

## The same, by another way

The tester then killed three of the seven servers as well as the voters. The edge refused 3 to 20% of the lookups whose labels had a live holder, where an edge of 0.7.0 refused under 2%.
We and the tester first blamed refused loans, which count as slow answers. A build that logged its choices showed that the holder was never asked. It had refused some monitoring that needed a dead server, and all reads share one table of failures.

So after any refusal, a lookup's one repeat goes to a holder if one is present and untried, whatever that table says. The tester's script then failed 2 of 2,142, and 3 of 2,285 through the earlier edge.
The first try may still go to a stand-in, which costs a loan. The test is `TestAHolderThatFailedMonitoringIsAskedWhenNobodyLends`. No tester has tried this second fix.
