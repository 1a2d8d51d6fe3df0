# The mirror against trails, across machines

## The question

The read tier can now be lookup servers, which mirror every leaf, or lookup cells, which keep a share and cache trails. One machine cannot show what their calls cost through a real network.
We run the whole story at a quarter of the size on both at once, with the same seed: `quarter.toml` on 43 cores, and `cells-quarter.toml` on 51.

1. Which takes fewer cores, and which has the shorter waits?
2. Does the move now keep its pace on slow machines, which it [did not in run 3](a-clean-run-at-full-size.md#run-3-nearly-no-misses-and-a-move-that-collapses)?
3. What limits the wave? Run 3 did not reach it.
