# One log's hung writes stopped the other logs' monitoring

**Found** by the lookup servers' tester, a model: serving/06, which is half of K67.

**Cause.** A shared server's logs share one turn for each core. Four requests that waited for one log's disk held them all, for good.

**Fix.** A turn whose holder has not yielded for a second is lent to the other logs, and never to its own. We did not move the file of tops into the background, as the report suggests, since any other read or write under a turn can hang too.

**Test.** `TestOneLogsStalledTurnsStopNoOtherLog` failed with the lending taken out, and the case passes.

**Cost.** A look at the held turns as each begins and ends, not measured.
