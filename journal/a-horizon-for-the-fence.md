# A horizon for the fence

## The problem

Two expected failures showed that promise P3 rested on clocks. A server that was frozen with both its clocks, and thawed cut off, gave a moved label's old value to a
phone whose clock was as far behind. And a leader whose two clocks lost time and then caught up ended a cut-off server's lease early.

[An earlier entry](the-clock-that-leases-need.md) proves that three things cannot all be had: a server answers alone, a move passes a silent server, and no clock is trusted.
It concluded that the bug had no fix. But the three need not be given up for all labels at once. We now give up the first for the labels that will move soon, and the second for the rest.

## Options

| Option | Why not |
| --- | --- |
| Always ask the leader, or most cells | Every lookup pays a round trip for ever, and a region that is cut off stops at once. |
| Every server acknowledges each step of the fence | No cost to lookups, but a dead server stops the move within a second. |
| Ask the voters about every unmoved label, from the start of a move | A prototype did this. It is the last row of each table below: it takes about 15% more processor time than 120 s does, and makes nearly every lookup cross regions early in a move. |
| Put the horizon in the epoch's marks | It would survive a reseed, but it changes the chain's hash, which nodes of 0.6.1 must compute during a roll. |
| Tell a restart from a clone by process numbers, and wait only for those | A machine that is restored with its memory keeps its number. Without a timed wait it would give old values even with right clocks, which the old design did not allow. |
| Take removal from the cluster file for "off" | Removing a silent server is just what an operator would do to a frozen one. |
| **A horizon, two minutes ahead of the fence** | Chosen. |

## The design

The sequencers commit the *lessees*, the *horizon* and the *cleared* rank. A lease covers only ranks at or above the horizon. Each renewal acknowledges the horizon that
the server has adopted, and relays pass on the acknowledgements of the servers below them in the same call. For a rank below the horizon, a server
asks most voters for the fence in a shared round. It asks the leader too after 120 ms.

It deleted the short lease of a move, overlapping leases, the long lease of a move at rest, and the pacer's `unleased`, `unleasedBy` and `settled`.
The setting `move_lease` still parses, and is still written to nodes' files, since a leader of 0.6.1 would grant leases of no length without it.

Two things that we meant to delete stayed. The race between the cells and the leader now prefers the cells, but a phone that sends no time must still be
answered when only the leader is in reach. And the stand-ins still answer for frozen and absent labels when there is no leader.

## The argument

Say that a label of rank r has a tombstone in a signed head, and that a lookup then arrives at a server. We show that the server does not give the old value.

1. The state machine admits the tombstone only if r is below the cleared rank. The leader clears a rank only if it is at most the committed horizon, and every
   lessee in that same state has acknowledged it.
2. A process that has a lease was a lessee in the state from which the lease was read. If it enrolled after the clearing, its first lease already had a horizon above r.
   Otherwise some process of its name acknowledged a horizon above r. If that was this process, it never lowers its horizon. If it was an earlier one, the horizon was
   committed before this one started, and so is in all its leases. The committed horizon never falls, and a reseed in a move sets it to the end. It can first rise only
   after a head has declared the move, so a reseed always knows.
3. So the server does not answer alone. It needs the leader's read index, as before, or the word of most voters after the lookup arrived.
4. The tombstone's rank was below the fence of an epoch on which most voters of every partition voted. A voter reports the fence of the last epoch that it holds, and says nothing
   unless it has its vote and a running lease. Two majorities share a voter, so the server hears of a fence past r.
5. Step 4 needs both majorities to be of the same voters. A lease therefore names the voters, and the server asks only those. Before a head with other voters, the leader
   commits the change, which sets the cleared rank back to the last head's fence. It rises again only once every lessee has acknowledged the new voters.
6. A lessee is released only by the operator's word, or by resigning after it has stopped answering alone. A resignation names a size that the log had reached, and a later
   process enrols at that size or later, so a late message cannot release it.
7. Clearing starts with a command that 0.6.1 cannot apply, so no such sequencer leads afterwards. It enrols every listed server. A server of 0.6.1 acknowledges nothing,
   and since it may relay, each of its requests enrols every listed server again.

No step reads a clock. Step 2 assumes that a server's processes run one after another. For clones, for a false `--is-off`, and for servers that were removed under 0.6.1, the fence also
waits until most sequencers' uptimes show a whole lease since the horizon passed the rank. This is why the horizon is never less than a lease ahead.

**One case is weaker than before.** Step 4 counts names. If a voter is replaced while its old process runs, that process speaks until its lease ends. Cut off together with a
server and with enough other voters for a majority, it can let that server give an old value for the rest of the lease, with right clocks. We considered treating each new process of a voter as a
change of voters. Every voter's restart would then stop the fence for as long as any other server is dead, which is the very fault that the horizon is for.

## Wrong guesses

- We first took the voters' word with no step 5, as the prototype did. A cut that stalls the log always leaves one epoch that the former voters lack, so demoting them
  moved labels behind their backs. The planted bug `unrecorded-voters` gives 44 or more old values in that test.
- The search that answers an update carried a fence of zero, which was harmless while a fence only confirmed a lease. It now carries the server's own horizon.
- We first let renewals grant a lease while the store was being opened, so that a long rebuild would not hold a move up. A sealed log's replica then took a lease from
  its own sequencers, and called itself ready. Such a server now only acknowledges.
- Resignations first rode on renewals. But a server is removed from the cluster file before it is stopped, and nobody then takes its calls, so every removal would have held up the next move.
  `resign` is now the one call that an unlisted node may make. It can release only the caller's own name.
- In a small drill the horizon covers every label, so a lease that never ends did no harm in a move, and that planted bug went uncaught. The faults drill now strands a replica at rest too.

## The cost

At full size, 120 s at 40,000 labels a second is 12% of the labels. Both tables scale the horizon to the same share.

**Simulated regions,** 70 ms apart, with six lookup servers and 1,250 labels that move at one a second. The sample is 40 s early in the move, of 1,300 to 3,000 lookups. At rest every row has a p99 under 4 ms.

| Horizon | Lookups that cross a region | p50, ms | p90, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Release 0.6.1 | 0.8% | 2.1 | 3.3 | 7.9 |
| 30 s | 2.9% | 2.2 | 3.4 | 74.7 |
| **120 s** | 9.2% | 2.2 | 7.2 | 75.1 |
| The whole move | 97.8% | 73.8 | 75.1 | 76.2 |

Across regions, then, the p99 in a move is one round trip at any horizon that we tried. Only one under about 12 s would keep fewer than 1% of lookups from crossing.

**Real processes,** with `keyferry-fleet drill move --scale 0.0005 --lookups 3000 --move-rate 500 --monitors 0 --calm 2s --replicas 1 --partition-bits 4`. The move takes 40 s at that rate, so
5 s stands for 120 s. Everything shared four cores of a crowded machine. The builds ran in turn, twice. No run had a violation or a miss.

| Horizon, as at full size | Searches that called another server | p50, ms | p99, ms | Servers' processor time, s |
| --- | --- | --- | --- | --- |
| Release 0.6.1 | 8.0%, 8.5% | 2.3, 2.5 | 23.3, 23.0 | 70.3, 72.9 |
| **120 s** | 9.9%, 10.0% | 1.7, 2.2 | 18.4, 19.5 | 66.2, 70.3 |
| 300 s | 19.1%, 19.6% | 2.2, 2.5 | 17.7, 23.6 | 72.9, 75.4 |
| The whole move | 40.3%, 38.5% | 3.7, 2.7 | 30.5, 16.9 | 76.9, 80.0 |

The first row is flattering to the others. Its unleased band does not scale down with the drill, so it is about ten times too wide here. The new builds also have this release's other changes.

We did not measure capacity at saturation. Processor time at a fixed load stands in for it, and at 120 s it is within the noise. A round costs the same however many lookups share it, so its share
should fall at higher loads. We kept 120 s: a shorter horizon needs a shorter lease, still puts the p99 across regions at a round trip, and leaves a dead server less time to return.

**Scale,** by design and not measured. A server starts a round at most every 2 ms ([now 4](packets-cost-as-much-as-searches.md)), and less often if needed to keep each voter under 5,000 calls a second. With 1,000 servers and ten replicas in a cell that is every 20 ms.
The leader gets one renewal a second from each server in a move, as before, and commits one small entry for each start of a server.

**Availability.** With every sequencer of both logs and one voter dark, all unfrozen labels were still answered after 100 s. They used to be refused after six seconds.
In return, a server that is cut off from the voters and the leader refuses the labels within the horizon at once.
