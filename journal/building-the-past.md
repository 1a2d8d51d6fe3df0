# Building the past

## The problem

Every figure that we report depends on the old log having a real history: 200 million versions in
47.3 million entries, on machines with 4 GiB a core and 32 GiB of disk. Live epochs cannot make it.
Even at a thousand a second they would take 13 hours, and a log that accepts old timestamps can be
back-dated. So the past is built offline, into folders that must be empty.

All figures here are from a shared 32-core machine at a load average of 30 or more, unless they say
otherwise. They show proportions better than speeds.

## What costs what

A profile of `BenchmarkBuild` (80,000 accounts) has 93 s of 121 in P-256 proofs and 14 s in building
trees. A version needs about 1.4 proofs, since a label also stores the ladder that shows its greatest
version. So the design makes each proof once in the whole cluster, on any core that is free, and
treats the rest as a shuffle.

| Choice | Why |
| --- | --- |
| Writes come from `write.Preparer`, one for each entry, and go through the store's own apply code | A test can then require the same roots, digests and census as live epochs give. They are equal. |
| Machines claim jobs of about 2,000 labels | A fixed split waits for the slowest machine, and test machines differ by a factor of two. A machine with no node can help with no extra code. |
| A partition's input is spilled to an unlinked file, and sorted through a mapping | The heap holds 32 bytes a fragment and not the fragment. The file is gone before the partition's own is written. |
| Prefix roots come from the partitions' root changes, in runs of 65,536 entries | Only the nodes above a change are hashed: at most 8, where a whole top is 255. |
| One process calls the same handlers as many do, with no socket | Each small drill tests the code of the large run. |
| Every call can be repeated | A test loses one call in twenty, before or after its effect, and gets the same log. |

We did not build two options. Letting one cell be built and the others clone it leaves most replicas'
cores idle while trees are built. Leaving out the proofs that a label's last ladder does not need would
save about a quarter of the curve work by our estimate, but the records would not be those of a live log.

## A wrong guess: that trees were cheap

We expected 20 hashes a leaf, some 3 µs, and so let every cell build its own trees and compared their
results (1693745). It is 34 µs a version, with the histories that the store keeps. Only the replicas' own
cores can do that work, however many others are lent.

We ran eight processes of two cores on loopback: three cells of two replicas, one machine of
sequencers and one that only helped. The past had four partitions of full size, 780,000 versions each.

| | Each cell builds (1693745) | One builds and copies (cbd7e76) |
| --- | ---: | ---: |
| Partitions built | 12 | 4 |
| Processor time of all processes | 1,100 s | 850 s |
| Proving | 73 s | 62 s |
| Trees | 35 s | 36 s |

The wall time of the trees is the same, because either way no core had more than one partition. At
scale 1 there are 256, and ten cells would have built 2,560. We lost the comparison between cells. Each
replica still checks its files against the signed head, and the test against live epochs is the
stronger check of the code.

## Two ways to run out of memory

The second run above peaked at 3.5 GB for one partition, where the first had taken 2.7 GB for two. The
fleet had meanwhile set GOGC to 300 for the sake of its load generator. The stage now sets its own. That
still reached 2.5 GB on a one-core process, because the garbage of copying the file grew toward a goal set by
the finished partition. With a collection at the end of the stage, the peak is 1.2 GB.

The other we found by working through a run on 600 cores. A run of entries that comes early waits in
the replica until its turn, and we had called that bounded, by the number of workers. But there are 722
runs, so nearly all of the log would have waited in every replica at once. At most 32 are now dealt ahead (9dc1967).

## Where it stands

| Run | Proving | Trees | Entries | In all |
| --- | ---: | ---: | ---: | ---: |
| Scale 0.01 with all heads, six replicas, 16 busy cores, at 9dc1967 | 65 s | 7.5 s | 20 s | 97 s |
| Scale 0.02 with all heads, 67 cores, with each cell building | 17 s | 13 s | 30 s | 60 s |

The entries take as long at any scale, because one core of each replica appends all 47.3 million. It is
the one serial step. The copying of partitions now runs beside it.

We had hoped that scale 0.01 would take seconds on 32 cores and be tolerable on 2. Its 2.8 million proofs
alone are 6 to 10 minutes of one core, so a small machine should use a smaller scale.
