# An edge that was upgraded before the servers kept the routes of 0.7.0

**Found by** a tester, a model.

**How it showed.** A new edge started beside servers of 0.7.0, which were then rolled. When two of three near lookup servers died, it sent 34% of
its lookups abroad, and a freshly started edge none. It also made no one-hop lookups and spread no flooded label, until a restart or the next revision.

**Cause.** `Shares.Mirrors` and `Shares.Next` are new. Servers described the cluster only to an edge with an earlier revision, and an upgrade makes none.

**Fix.** A description has an edition, which a release raises when it describes more. The edge states the edition that it has, and a later one of the same revision replaces it.
An earlier one never does, so a half-rolled cluster does not make the edge swing. Servers of 0.7.0 ignore the field, and an edge of 0.7.0, which omits it, is sent nothing new.
The cost is 12 bytes in each request for routes. In the tester's script the rolled edge now sends no lookup abroad.

We rejected, on reading, having the edge claim an earlier revision. Servers of 0.7.0 would then send it the whole cluster every second.

**Tests.** `TestAnEdgeUpgradedBeforeItsServersLearnsWhatTheyLeftOut` fails if the edge ignores the edition. `TestAServerDescribesTheClusterOnlyToAnEdgeThatLacksSomething` has the server's side.
