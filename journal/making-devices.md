# Making two million devices that were offline

## The problem

A sleeper is the real client, run at a past head. That reads the past on the voters, and at full size it went at 600 to 1,600 a
second: 20 to 55 minutes for a wave, on a cluster that is paid for by the minute. The voters were about to shrink to one or two
cores. And daily monitoring, now part of every load, needs 1,270 more such devices for each second of a run.

## Where to do the work

| Option | Why, or why not |
| --- | --- |
| Write the states directly | Not built. It would be a second client, and still needs the roots of past trees. |
| Ask the lookup servers | Not built. It would warm the files whose cold reads the wave is meant to measure, and 0.3.0's have no past before a seal. |
| A follower cell on the generators' machines | Not built. Voters would know of it, and fall back on it or wait for it. |
| A second deployment there, with the same keys and past | Chosen (e027ee4). |

The generators have more cores than the cluster, and are idle until time zero. Their memory holds a whole copy.

Openings are random, so two builds from one seed give two different logs. The mirror is therefore one more cell in the same build. It
builds every tree, and the voters only take the finished files, which also spares their single cores 34 µs a version.
We had meant to run it with no sequencer, but a replica serves nothing until one has told it how far the log has come. So it has its own, and
forks from the real log at the end of the past. Devices take only heads from before that.

On a busy shared machine, at scale 0.01, a device cost the mirror and the generator together 8.8 ms with three replicas. We expected far more
with 24, since each replica that is asked about a head gathers its trees from all the others. So a head's hundred devices now own labels of one
replica (c4b11c3), and then cost 11.4 ms. We did not measure 24 without that. On paper 2.4 million take two minutes of 256 cores.
At full size, 27 generators built the past in 3 minutes, and took a little over five more for the sleepers.

## Using a state twice

Half an hour of monitoring is 2.3 million devices, which would double the preparation. Five minutes' worth take turns. The servers' caches of proofs hold
4,096 labels, so they gain nothing. A page cache might, and the manual says so.

A quarter of the devices must just have updated. Their updates replace a tenth of the usual ones, so the total stays 3,000 a second. Those accounts are
drawn evenly and not by popularity, so they are colder on disk but have missed fewer versions.

## A process for the sleepers

With 0.3.0 a drill's lookups had a p99 over 100 ms during a wave, even on an idle machine, and we could not say whose fault that was. The sleepers
shared the generator's scheduler and heap. They now run in a child of lower priority, and send their reports back to be judged, since only the shard knows what was written.
With 0.3.0's servers the p99 during a wave of 20,000 is now 29 to 55 ms, and the generator's lag 5 to 9. So much of it was probably the generator's, though the client and the load have changed too.

That also showed what a sleeper costs its own phone: 3.6 to 4.8 ms. Two million in two minutes are 60 to 80 cores, beside about 95 for the load. The 24 generators
that we had planned on would have set the wave's pace themselves, so the specs have 32.
