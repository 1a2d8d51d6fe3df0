# Edges stayed with servers that had been removed

Found by the read tier's tester, a model, as cells/01.

**How it showed.** Once the last lookup server gave way to lookup cells, no lookup or update worked for over 30 s.

**Cause.** A removed server never gets the revision that removes it. The edge asked only those servers, and turned to its seeds only once every lease had lapsed. So even a new `edge.json` did nothing.

**Fix.** That condition is gone: an edge asks one seed a second, always. The routes also name a few replicas of the lookup cells that stand behind the lookup servers, so the usual switch does not depend on the file being renewed in time.
We did not name voters there, since edges may have no route to them. Going back to the voters needs the new file, as `init` says.

Always asking the seeds would have sent the edge's count of refusals to the registrar, which drops it. Only a log's own poll now carries it.

**Test.** `TestAnEdgeFollowsARevisionThatRemovesEveryServerItKnows`, both halves of which fail without the fix. In the case the longest gap fell from 31 s to 1 s, and the control passed.

**Cost.** One more small request a second from each edge. An edge of 0.7.0 still has the bug, so upgrade edges before a switch.
