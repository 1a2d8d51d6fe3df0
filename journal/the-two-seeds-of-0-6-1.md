# The two seeds that 0.6.1 failed

A study blamed both on the tests. A model that wrote neither the tests nor the study checked that, on a copy of a4ed8516, where alone the seeds repeat. Both claims hold.

## `TestReshardSeeds` 63000646

`old-lookup-2` had four partitions to drop, and had not finished after three minutes. The test arms a power cut within the next 60 writes of any server that is resharding, again and again. Dropping writes in one burst, five seconds after a start, so nearly every attempt was cut.

**Is it right that a drop starts again?** Only the unfinished step does. The server's own reports went from four partitions to two and then one, through the cuts. A step must begin again: a restarted server serves the partition again, so it must ask the new holders again and drain again before it deletes anything.
It stops starting partitions after three seconds, so a cut loses little. Keeping a half-built partition would save that, but the files would have missed erasures. And no design finishes if every attempt at a write is cut.

With the cuts ended after 150 s, the same run had 27 cuts of that server, finished 8 s after its last start, and passed its search of the disks.

**The replacement** keeps the limit of three minutes, and cuts for the first 150 s of it. The old test could catch a server that lost finished steps only by its never finishing, so the new one checks directly that what a lookup server has left never grows.

Our first form of it used `host.Forever` for "the cuts never end". That is −1, so it spared nearly every server, and the seed passed for the wrong reason. We saw that only because the run had 3 cuts and not 27.

## `TestRecoverySeeds` 63000748

A label was erased, saved again and moved. A false start with `--stolen` then put the erasure's record in doubt, the operator named that erasure as wanted, and the only log that could date the value was lost.
The model's value was indeed the live one, but the recovery cannot know that: with a forged record, a value from before the erasure would look the same. Keeping it could revive an erased key, and destroying it could lose a live one. So it is right to ask, and the simulated operator had no answer.

**The replacement** answers just that question, and fails if it is asked with no theft, or with the earlier log at hand. It sets `KeepUntraced` and not `Revive`, which would also waive the checks for a missing erasure. Every step still checks that no erased value is served.
