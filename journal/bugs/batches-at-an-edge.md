# Batches crowded, overfilled or never passed an edge

**Found** by the edges' tester, a model. One token's batches for a made-up head got others' syncs refused (edge/10). A crowd of syncs took an edge of 128 MiB to 353 (edge/12). A large sync never passed an edge whose servers were 350 ms away (edge/16).

**Cause.** Only lone searches for unseen heads had places of their own. An answer was counted only once it was whole. Each call had a fixed deadline, however its answer progressed.

**Fix.** Every class of reads has separate places for heads that the edge has not seen. A batch is counted for 1 KiB an item before it is sent, and for twice its answer's bytes as they arrive. The deadline starts again with each 4 KiB.

**Test.** `TestReadsOfMadeUpHeadsTakeNoPlaceFromTheirClass`, `TestAnAnswerIsCountedWhileItArrives` and `TestAnEdgeWaitsOnlyForAnAnswerThatKeepsArriving` failed without the fixes. The three cases passed once each. The small edge peaked at 117 MiB.

**Cost.** A full edge refuses batches sooner. Not measured otherwise.

**Not done.** The edge still sends a phone nothing until it has the whole answer, so a phone may give up its first attempt at a very slow one. An answer's expansion to the plain form is counted only afterwards.
