# Sizing a cluster

## The problem

The manual gave one small run's machines, and some bytes for each version. To size a log of 18 months, an operator had to combine figures from three pages, and could not tell which had been measured.

## The model

`keyferry plan` tries three layouts, gives each role the least number of machines that has the processors, memory and disk, and takes the layout with the fewest machines.
The layouts are shared lookup servers, lookup servers for each log of a move, and three voting cells that answer by themselves.

Bytes come from the code of `migrate start`, through `status.Footprint`, and a lookup server's heap from the node's own division of its memory. The plan leaves more slack than that command demands. Processor times are in `internal/admin/plan/measured.go`:

| Figure | From |
| --- | --- |
| 257 µs for a lookup on a mirror | [Run 3](where-the-time-goes.md), before the move. The quarter took 222. |
| 310 µs on the old log's servers in a move | [Run 1](a-clean-run-at-full-size.md): 70 cores, less 8 for following the log |
| 350 µs on shared servers in a move | [The quarter](mirror-against-trails.md): about 19 cores, less 1.7 for following |
| 20 µs for a leaf on each mirror | [1.4 cores for both logs](a-lookup-servers-memory.md) at full size, taken as 70,000 leaves a second |
| 3 ms for an update on the voters | [The eighth](an-eighth-of-the-grown-log.md) took 6 more cores for 2,125 more updates a second. The quarter's 2.2 cores for 750, and run 3's 10 for 3,000, agree. |
| 0.8 ms for a moved label there | The quarter's voters took 5 more cores at 6,000 labels a second. Run 3 gives 0.63. |
| 1.02 ms for a lookup on replicas | [The eighth with trails](an-eighth-with-trails.md): 23.5 cores, less 1.1 for updates, for 22,000 |
| 1.9 cores for a million accounts' monitoring there | See below. |
| A move makes those 1.5 times dearer | [Lookup cells](mirror-against-trails.md) went from 19.1 cores to 27.8, and were saturated. |

**Our wrong guess was that monitoring is a small part of a lookup on replicas.** We first added 3 cores for it to the eighth, as that entry had estimated, which gave 24 replicas.
Then the eighth ran at half of its lookups, and was as busy as before: 23 cores, of which 12,200 lookups and the updates explain 13.5. Even so its progress showed at most one call of `Monitor` finishing in a second, of 159, from 190 s to 330.
So monitoring follows the accounts, and 9.5 cores for 5 million is only a floor. Much of that may be work that was wasted on refused calls, so a tier with time to spare could also need less. The command calls its figure a lower bound, which is the safe reading.

The figures for lookups on servers of one log have since been [taken again](the-story-on-200-cores.md#the-plan).

## Against the runs

| Layout | Ran | Outcome | The plan, in machines of the same cores where it can |
| --- | --- | --- | --- |
| `quarter.toml` | 7 lookup servers, and 9 cores of voters | Carried the move, with voters 80% busy | 8, and 12 cores |
| `268.toml` | 14 and 9 lookup servers, and 60 cores of voters | Carried a quarter of the move | 14 and 11, and 48 cores |
| `200.toml` | 16 shared servers | Ran out of memory | It does not choose shared servers. |
| `grown-eighth.toml` | 15 replicas | Failed, at half of the lookups too | 30, or 18 for half |

**This is a fit, and no prediction.** The figures come from those same runs, and no cluster has been built from a plan.

## Choices

| Option | Verdict |
| --- | --- |
| Lookup servers whenever their mirror fits | Not built. A quiet log would get six machines while young and three when old, so more age would give less. |
| The number of lookup servers by processors, and then a check of their memory | Not built. More servers have smaller shares, so more lookups could make the mirror fit, and give fewer machines. |
| **The fewest machines of all layouts that fit** | Kept. A greater load only rules layouts out. A seeded test compares 3,000 pairs. The total of disks can still fall, when the mirrors go. |
| Lookup cells once the mirror does not fit | Not offered. They add whole copies to the disks, and have not run on a grown log. |

## What it shows

On machines of 32 GiB, the mirror lasts under 20 hours of 3,000 updates a second, and the plan then steps from 153 cores to 465. Machines of 256 GiB put that step off for a week.
At 18 months memory sets the size: 14 TB of leaves at 100 bytes each, which takes 1,119 small replicas or 57 large ones. That assumes that all leaves must be cached, as they were in the eighth. We have not measured how few would do.

## Left out

The cost of a lookup or of monitoring does not grow with a label's versions in the model, though it does in fact, and 18 months give 70 times those of the eighth. Nor does it grow with a cell's width, or with the size of values.
The plan has no edges, network, backups, regions or wave of sleepers. The sequencers' and witnesses' disks are allowances.
