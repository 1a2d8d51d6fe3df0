# Trying the last fixes on real processes

[Four fixes](the-last-checks-of-the-safety-fixes.md#not-tried) had only been read or simulated, and so had that for borrowed labels. A model that wrote none of those tried them on one machine.
No trial gave a wrong answer. One found a reseed that is refused needlessly, which has since been mended.

A throwaway build differed in two places: its calls could be lost or delayed by rules in a file, and its wall clock could be set ahead. A probe asked each server by itself for each label, from the instant that a voter showed its tombstone.
The *control* is that build with the fix taken out.

| Fix | Trial | Result | Control |
| --- | --- | --- | --- |
| Borrowed labels (302ab342, ea952833) | The feed was 300 ms late, three servers were stopped and thawed, and a sixth was removed and added throughout a move. | 10,489 tombstones, 1,413 refusals and no old value, for 348 labels | 60 old values, within the first 7 labels |
| The same | `drill slow`, and `drill reshard` beside a move with 76 stops of lookup servers | No violation in 33,799 and 57,969 lookups. One was missed. | None |
| A replaced voter (0dc4eb88) | Its old process ran on, cut off with a second voter and a lookup server. Both were falsely declared off. In another run two voters were replaced. | The move waited out the lease of 20 s, and said so. No old value, for 258 labels in each run. | 894 old values |
| Heads dated ahead (fc121dd2) | The old log's clocks leapt 100 s, with a `max_behind` of 30 s and a `max_ahead` of 10 s. It was cut off at 81 s and recovered, and a witness restarted during the wait. | New phones accepted its key from 171 to 210 s. `recover` named 221 s, and recorded the notice at 238 s. | None. Counted from the closure, the wait would have ended by 142 s. |
| A sealed log's lease (732c87ba) | A replica and the lookup server were cut off from the running log, and missed an erasure. They restarted 20 times, and in half the replica was stopped as it opened. | The replica was never ready, and the value was never shown. Once healed, it was reported erased. | None, so the race itself may not have been met. |
| A borrowed vote (45035dc5) | A new replica voted with borrowed states, the other cells were killed, and the sequencer was emptied. In four of six runs the lender was emptied too. | Five reseeds succeeded, and kept every saved write. **One was refused.** | It failed only in that same way. |
| The same, with no witness | Votes were held back, so that the borrowed one was two epochs past the other cells' head. | Both reseeds succeeded, and kept every saved write. | Both left the log stopped. |

Without the false word, the move simply stood still for the lookup server, and `status` named it.

**Our first controls showed nothing.** With a feed that was 120 ms late and a probe every 100 ms, the broken build passed. So did one that ignored the voters' serial number but kept the timed wait.
A trial without a control that fails proves little.

## The refused reseed

The last head had reached only the lender and the witness. The other cells held its epoch. With the lender and the sequencer lost, `reseed` said that the replicas had gone back, although signing that epoch again would give the same head.
The simulated test of 45035dc5 has no witness, and so never met this. It needs no borrowed vote: `TestAReseedSignsAgainAHeadThatOnlyAWitnessStillHas` shows it with three plain cells.

The refusal is safe, and the manual sends the operator to a recovery. By reading, that ends at the head before, and so loses the last epoch's updates, which phones may have seen saved.

`askWitnesses` already lets a reserved head of that size pass, and could let a signed one. The new leader would then halt in `judge`, unless that put off its ruling on a head for the pending epoch.
A different root would still be refused its reservation. That relaxes a halt, so [the fix](reseeding-behind-a-signed-head.md) took another way.
