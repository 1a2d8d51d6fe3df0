# A starved node worked on handshakes that their callers had given up

**Found** by a model, in [a rehearsal of 260 machines](../a-run-on-a-thousand-machines.md#rehearsals). Each listener had 4,096 abandoned handshakes queued, and the build never ended.

**Cause.** A node began every handshake at once, and finished each whether or not its caller was still there. Callers give up after 3 s and dial again, so the queue only grew.

**Fix.** One handshake for each core computes at a time. It holds its place from its caller's first message to its own reply, so a silent caller holds none. One that has waited 1.5 s is dropped, and so is one whose caller has hung up.
We did not use the scheduler's class for phones' handshakes, since a crowd of phones could then keep a node from its sequencers.

**Figures.** With 300 callers and 20 ms a handshake, 161 had connected after 12 s and 746 handshakes. Now all connect, with one handshake each. It costs a system call for each connection.

**Tests.** `TestAStarvedNodeFinishesTheHandshakesOfACrowd` and `TestNoHandshakeBeginsForACallerThatHasHungUp`. Both fail without the fix.

**Still open: a cold start of 300 nodes has not been seen to finish.** With this fix, 302 nodes on four cores had not started after 200 s: 192 replicas, and 100 lookup servers.
In a second try no process had had a second of processor time after a minute. Replicas could not join, since the sequencers did not answer in time. Each lookup server meanwhile surveys every replica,
which takes 19,200 connections in all. We did not profile it, or run 0.7.0 beside it. The known issue stays.

**The test crashed Go's race detector** in 6 of 64 runs, with a failed check inside ThreadSanitizer and no race. We think that two threads ran the simulated clock's timers at once.
It now runs on one thread once the server has counted its processors, so its places, load and limits are the same. It then passed 192 runs of 192.
