# Restoring the eased tests of 0.7.0

A model read the last round's changes to tests, and called six of them eased. This is what became of each.

| Test | What had been lost | Now |
| --- | --- | --- |
| Evictions (a93e42dc) | The plain read, on which the product failed | Restored, and [the product is fixed](bugs/evictions-went-unnoticed-behind-slow-faults.md). |
| A sealed log's replaced replica (02f99791) | That the earlier process stops | Restored beside its successor, with the fix to replaced replicas. |
| Hurried labels (d171607e, 534b6646) | Tombstones that arrive before the first hurry | Each seed also runs with the first delays, where it demands no hurry. A planted copy that replaces an update is caught, at seed 0, and CI plants it. |
| A phone's first lookup (750c4ecd) | A bound on how long an import stays unseen | `TestWithNoFaultAnImportShowsWithinTwoPeriods`, in eight shapes. The simulated phones keep their 15 s, since they cannot know whether a fault has struck. |
| Shared sleepers | A wave in which no step is done twice | A step is lent again only after 45 s of silence, which outlasts any request. We kept that, since a loan can be lost on its way. Expect a starved generator to lengthen the wave. |
| Leases of 30 s (a28d0b06) | A fault that outlasts a lease | The story's lookup server stays dead for 40 s. |

No run across machines has had the last two yet.

A model that wrote none of these read them, and found three too weak. The timer alone passed the test of evictions. Half of the seeds had lost their demand for a hurry, since we had split the seeds between the two kinds of delay.
And the roll with one witness allowed a lost update. Each is now strict.

The same reading asked for more cases. Two followers now restart in a move, and a log with one witness now rolls from the last release. Both passed at once.

## Not done

- The overload drill's gauge still follows each build's speed. Its fixed shares belong with the work on a nearly full cluster.
- A first `migrate start` still moves every label with no trial, and has no test. It is in the known issues.
- A run still counts as clean without the seconds in which its generators stalled.
- Twelve tests still assume a number of lookup servers, and `bench edge` still fails now and then.

## An expected failure that first passed

The hybrid leader that gets no large packets gave way at once in the simulation, and so passed. Two things were missing. With 16 partitions the votes fit a packet, so the leader got as far as the witnesses, and found its way out there.
And the simulated network loses single messages, where TCP holds up all that follows. With 256 partitions and a stalled connection it fails as on real processes, while the same fault in a log that is not hybrid passes.
