# Reviewing the keepers and the first holder

This is a second reading of [stripes](stripes.md) and [the edge's first holder](an-eighth-with-trails.md): fcc1dad8, 5a4ce24b, d84cc17b and 4cf2edee. The question was whether any of them can give a phone a wrong path. **We found no way.** It was a reading, and no cluster of mixed releases ran for it.

| What we tried to break | Finding |
| --- | --- |
| A path is reused under an equal node | Sound. The path has been hashed up to that node with the same key, so another would be a collision. `planMisses` and `useSearches` group the same queries and compare the same nodes, so each entry that is looked for was asked. |
| A trail is stored without its unchanged entries | Sound. A state is hashed up to the top's node before its first use under that node, so a gap costs a miss at most. |
| A new keeper answers an older asker | Sound. The format is the same. The asker gets zeros only above the least depth that it said it knew. |
| An older keeper answers a new asker | Sound. The reader takes every bit of the mask, and copies from the path before wherever the keeper left a sibling out below the unread ones. |
| Gathered paths, which nothing hashes, have unread siblings | Sound. Only the prover sets `Known`, and the test tree already blanks those siblings. The store finds a path's end from the tree wherever it has skipped a sibling. |
| Stripes while the layout changes | **A job keeps its count of stripes, and a retry after a cell's removal indexed past the cells.** It is mended in fac39e5c. Otherwise stripes only steer, and a path is checked whoever sent it. |
| Stripes across regions | Sound. They count the like cells of one region, which are the first in the replica's order. |
| The first holder is distant | It is passed over while a near holder is up. Two near holders then divide its labels by their waits, so both cache them. |
| The first holder is paused or slow | It is hedged after 40 ms, and left once it is far slower than the other near ones. If it is its region's only holder, it is left at 1.5 s, where it was 1 s. |
| Lookup servers | **A log with both lookup servers and lookup cells told edges that its servers cache trails,** although phones go to the lookup servers. Those then lost the choice by waits and by full windows, and were hedged late. Mended. |

Both fixes have since had a reading of their own, and are sound. In fac39e5c every index is taken modulo a count that is now at most the number of cells, and stale stripes only steer.
The condition in 7d6e071a is the one by which `ReadTier` chooses the entrances.
