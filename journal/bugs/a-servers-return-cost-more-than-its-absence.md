# A server's return cost more than its absence

Class 3. **Found** by a model, on 27 machines: after a pause or a cut of 30 s, up to a third of all lookups were refused, and by the other servers.

**Cause.** Counters of each second showed it. The server that came back was within its lease, and answered at a head that was 20 to 30 s old. A healthy server passed a spilled lookup on to it, and relayed
the answer. The edge blamed the old head on the healthy server, and took all its load away for two seconds. That load spilled to others, which did the same and were blamed in turn.
Our first guesses were a surge of the move, and calls to the voters. Those calls were an effect.

**Fix.** A lookup that a server passes on names the head before the server's own, which also protects edges of 0.7.0. An edge's lookup takes no second hop, and names the least head that is not late.
The edge sends a server that is behind nothing until it has caught up, and then gives its labels back gradually. [One hop](../one-hop.md) has the figures.

**Tests.** `TestAnAnswerThatIsPassedOnIsAboutAsRecentAsTheServersOwn`, `TestAnEdgeGetsNoOldHeadAndNoSecondHopBesideAServerThatIsBehind` and
`TestAServerThatIsBehindGetsNoLookupAndThenItsShareGradually`. The first two passed on the bug at first, because they named a server that did not exist.
