# Distant regions, and lost ones

## Limits follow the distance to the leader

In the simulation with voters 250 ms apart, no replica ever served. A lease or a voter's joining takes a round trip to the leader, and one or two from the leader to its followers. Their limit was 500 ms.

A setting in the cluster file would have been simplest to reason about, but a cluster whose operator forgot it would serve nothing. One longer constant would slow every nearby cluster's escape from a silent leader. Neither was built.

- A call to the leader now gets twice what the last lease took, if that is more than its own limit. A server that has never had a lease, or none for a second, allows 800 ms, since a new leader may be further away than the last.
- The leader's reads overlap, 10 ms apart. A lease that had just missed a round of heartbeats waited for two, and from 350 ms away that was 850 ms, which is longer than a phone waits.
- A server that passes a lookup on waits longer than the holder waits for the leader.
- Joining, a mover's report and a pull have longer constants, since no phone waits for them.
- Followers stand 100 ms apart, which is less than a message takes. Of two that stand at once, the one with the higher ID now gives way. Without that, 2 of 8 elections split the vote.

After the loss of the leader's region the next head took 2.3 to 4.3 s in 100 seeds, with a median of 3.1. Without giving way it took up to 6.5 s in 12 seeds.

**Why it is safe.** A lease is timed from before the server asked, so a longer wait only shortens what is left of it. Each caller of `Barrier` still gets a read that began after its call. Giving way only drops messages, which Raft bears at any time.

## Lookups while the leader's region is lost

The drill's other regions missed 38 of 22,687 lookups. We had guessed that the wait for the leader and its stand-ins outlasted the phone. A trace of the simulation showed two other causes.

1. A server said in time that it had no leader, which makes a phone wait out the election. But the edge held that answer back until its hedge ended, and the hedge had gone to the lost region. Such an answer now ends the hedge.
2. Servers that waited for the leader counted as slow, so edges and phones went abroad, where the lost region's servers looked quickest for never having been timed. Home is now left for 250 ms of silence, or for answers of over a second.

`TestNoOtherRegionMissesALookupWhenTheLeadersIsLost` passes 100 fresh seeds. It fails 6 of 12 without the first change and without giving way, and 2 of 12 without the second.

## A leader whose link stalls now and then

In [the run on 127 cores](the-story-on-127-cores.md) a leader with many retransmissions kept its office for 29 s. We simulated three bad links. One that stalls heartbeats too cost the leader its office in a second, and one that is merely narrow in 5.5 to 7.3 s.
But a leader whose entries stall for 2 s in every 2.4 stayed for the whole minute, since each quick round wiped out the count of slow ones. A quick round now takes only one tick off that count.
The followers must still prove that they would do better, and the change still only drops messages. We have no trace of that run, so this is a likely cause and not a proven one.

A review found that the old count's failure depends on how the stalls fall against the epochs: the first test, with a stall every 2.4 s, passed without the change. With one every 4 s the old leader stayed for all 40 s in 8 seeds of 8, and now goes in 8 or 9 s.
The change has a cost. If every link stalls for 2 s in 2.4, a follower can pass its trial between two stalls, and the lead goes round in vain: 9 to 14 terms in two minutes, where there were 2 to 4. `TestALeaderStaysWhileEveryLinkKeepsStalling` shows it.

## A replaced region that comes back

We expected incarnations to have settled this, and they had for machines that were only cut off. But a region that lost power boots again, and its processes are then the later starts.
They superseded their replacements, which exited for good, while no other node had the old addresses. The log was left on two regions, with nothing to spare.

A process now announces its ID only once most sequencers list its node at the address in its own files. A lost region has under half of the sequencers, so its old files convince no majority.
Comparing revisions would have done too, but would also hold up a node whose files are old in some other respect. The check only delays a start, so it cannot affect which majorities overlap. Any start already needed most sequencers.

It cannot tell two machines apart that have one host name. A sequencer of 0.5.0 is taken to agree, and so is one in the instant between listening and opening its log.
A process also remembers that its check has passed. So one that is cut off between the check and joining, and stays running, still supersedes its replacement: see `TestAMachineThatWasReplacedWhileJoiningHarmsNobody`.

On real processes we followed the manual's three regions, with loopback addresses for its host names, and then its steps for replacing one. The old region booted again, and a second region was then killed. All 32 updates made meanwhile were saved.

## The drill

`keyferry-fleet drill regions` ran at its default size, on three cores of a machine with a load average of about 170. The first column is from before these changes.

| | Before, seed 21503003 | 21503003 | 21503002 | 21503001 | 21503004, at 250 ms |
| --- | --- | --- | --- | --- | --- |
| The generator's own lag, p99 in ms | 50 | 50 | 57 | 154 | 42 |
| Violations | 0 | 0 | 0 | 0 | 0 |
| Lookups of a round trip or more, at rest | 0.65% | 1.0% | 2.4% | 4.0% | 0.28% |
| In the move, of one or more; of two or more | 25%; 14% | 25%; 12% | 29%; 17% | 39%; 23% | 19%; 9.5% |
| Update p99 at rest; in the move, in s | 2.2; 4.5 | 2.3; 4.7 | 1.8; 7.9 | 2.1; 5.2 | 5.4; 12.8 |
| Longest gap in writes, in s | 2.2 | 2.2 | 2.2 | 3.2 | 2.5 |
| Other regions' lookups missed | 24 of 22,234 | 0 of 25,688 | 0 of 22,409 | 762 of 29,892 | 203 of 21,305 |
| Bytes between regions for each label | 4,069 | 4,484 | 4,574 | 5,482 | 5,018 |

In seed 21503001 the returning region's servers filled the cores that all regions share, and most of the base load's misses were refusals for overload.

Three targets are missed. A lookup that asks the leader still takes two round trips, since the leader confirms its office for each. At 250 ms that costs 3% of a distant region's lookups in a move, with no fault.
With three sequencers, the region's own and the leader are a majority, so one round trip could do. That changes what a lease rests on, and was not built.
The bytes rose by a tenth in the one pair of runs. The overlapping reads send more heartbeats, which may be why. Neither the bytes nor the updates' wait in the move were broken down.

A seal's padding misses its target too: the longest takes about six hours at 70 ms, against two minutes. All but the first column were measured while [one vote signed a run of padding](padding-in-runs.md), which has since been removed.
