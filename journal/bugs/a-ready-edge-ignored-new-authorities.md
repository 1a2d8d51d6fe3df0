# A ready edge ignored new authorities in its file

Class 3. A tester, a model, noted it as a lead.

**How it showed.** An edge that was ready went on trusting its earlier authorities after `edge.json` named others, and logged nothing. It did not take them up later either, once it had lost its servers.
An edge that a thief of a server's key had led away stayed with the thief until it was restarted.

**Cause.** `SetServers` changed the trust only of an edge that was not ready, but recorded the authorities as seen either way.
To change the trust would not have been enough: an edge takes only later revisions and token keys, and a thief can name any revision.

**Fix.** Other authorities in the file now have the effect of a restart. The edge trusts those in place of the earlier ones, and takes the first revision that a server under them gives, whatever its number.
The token keys, leases and kept answers of the earlier trust go at that moment, and an answer that was asked for under the earlier trust is dropped. The edge stays ready meanwhile.

An outdated file can bring a dropped authority back, as it can at a restart, until the first server answers with the present ones.
A file whose authorities did not change, as when only the token is renewed, leaves what the edge has learned alone.

**Tests.** `TestAReadyEdgeTakesUpOtherAuthoritiesFromItsFile` runs real processes, and fails without the fix. `TestAnEdgeThatRelearnsDropsALaterRevisionAndItsKeys` covers a thief's revision.

**Our first form was unsound,** as the edges' next tester, a model, showed before any release. It went on asking the servers that it had learned, on the guess that a thief's would fail under the new authorities.
But the system's authorities stay trusted, so a thief with a public certificate kept 10 of 20 edges, while the manual no longer asked for a restart. The edge now asks only the servers in the file, and relays to the earlier ones for 10 s at most.
`TestAnEdgeWithNewAuthoritiesLeavesTheServersThatItLearnedBefore` fails with the first form, and `TestAnEdgeThatCannotRelearnSoonRelaysToNoEarlierServer` covers the 10 s. The tester's case passes.

**Cost.** A wrong file now cuts a running edge off from its servers until the right one is put back. After each change the edge fetches its tops and a seal's source again.
