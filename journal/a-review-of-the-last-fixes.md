# A review of the reviewers' fixes

The reviews of [the safety core](a-review-of-the-safety-core.md), [the phone](a-review-of-what-a-phone-checks.md),
[the roll](an-outside-check-of-witnesses-and-the-roll.md) and [recovery](bugs/recoveries-that-passed-their-guards.md) changed safety code and tests themselves.
A model that wrote none of those changes read them, and tried its three strongest doubts. All three were faults. Two are fixed, and one is open.
It saw no fork. Every other verdict below rests on reading alone, and the two fixes have had no second reader.

## Open: a seed that missed the start can halt the log

`seedRank` gives a reseeded state a later term if it knows more. Its argument is that all reseeded sequencers start together.
But an operator may start an empty folder in place of one, and its seed may come back later.

In the simulation that seed had the term T+42 and no entries, while the running log had 18 entries in T+1. Raft prefers the later term.

| What else happens when the seed comes back | Seeds | Outcome |
| --- | --- | --- |
| The other two sequencers keep running. | 8 | The log went on. |
| One or both of them restart. | 4 | Those that restarted dropped their own log for the seed. The log halted, 8 heads short of what it had signed. |
| Both restart, with `seedRank` taken out. | 1 | It halted too. So the fix is incomplete, and is no regression here. |

It takes a witness that loses its disk between two runs of `reseed`, then a replaced folder, and then its return at a restart.
`TestASeedThatMissedTheStartDoesNotOutrankTheRunningLog` is expected to fail.

We would have a sequencer that starts from any seed go to a term above every rank. Any entry would then outrank every seed of the same replicas.
That changes elections and how `reseed` knows an unused seed, so we did not build it in haste.

## Fixed: an objection was forgotten while the cells were silent

In a cold start the leader hears the witnesses, then asks the cells, and only then let an objection cancel the operator's word.
An attempt that failed at the cells never got that far. In the simulation one witness held the log closed, the operator vouched,
that witness died, and the cells came back. The log then signed ten heads in ten seconds.

`hearWitnesses` now cancels the word at once. That only withholds consent, and the operator can vouch again.
`TestAnObjectionCancelsTheOperatorsWordBeforeTheCellsAnswer` failed before the fix. `TestWitnessSeeds` passed 24 fresh seeds from 8,700,000.

## Fixed: the bound by bytes could slow a move of small values

[A mover's bound](large-values-in-a-move.md) is five looks' work plus 4 MiB, which is about 24,700 accounts of 170 bytes with their labels.
That seems looser than the sequencers' five seconds plus 1,024. But the mover's is out of date when the leader uses it, by a survey,
a probe, up to a period of sleep and a poll. It also forgets the pace after a stall, which the sequencers remember.

We added its formula to the model in `sequencer/pace_test.go`. These are the seconds that 40 million labels take at a limit of 40,000 a second. No real move was timed.

| Movers | No bound by bytes | Bound is fresh | 1 s old | 2 s old |
| --- | --- | --- | --- | --- |
| Passes of 2 s | 1,011 | 1,011 | 1,011 | 1,013 |
| Passes of 3 s | 1,012 | 1,012 | 1,014 | 1,028 |
| Passes of 4 s | 1,063 | 1,063 | 1,063 | 2,371 |
| Passes of 4 s, and a stall of 4 s each minute | 1,099 | 1,123 | 1,184 | 3,265 |

So it cost a healthy cluster nothing, and could double or triple the move of a busy one, where both passes and surveys are slow.

The bound now applies only if accounts average over 4 KiB. Below that the sequencers' 1,024 spare labels fit in 4 MiB anyway, so such a move is paced as it was before the bound.
`TestOnlyLargeValuesHoldTheFence` states that. The move of 64 KiB values is unchanged: 390 frozen, for 5.0 s, in 21.0 s. Large values can still be slowed in this way.

## The other changes

| Change | Verdict |
| --- | --- |
| `Roster.Claim` | Sound. A sequencer chooses its first ID without storing it, but syncs before it answers a survey. A replica that cannot store its ID stays out of the vote, and says why only at the debug level. |
| `Roster.Err` | Sound. Both errors stop the process from counting. A later write may clear a failure, since it replaces the whole file. |
| Seats that differ under one `seedRank` | Sound. A vacant seat counts in the whole and never in the part. |
| A witness is ready only once it counts | No deadlock. Seating needs no node to be ready. `up` starts every node before it waits, and vouches while it waits. The chart has a StatefulSet for each node, publishes unready addresses, and lets unready pods be evicted. |
| `State.Mark` | Sound. The new case only makes a mark that no copy can clear. It may flag another device's honest value, until the app acknowledges that. |
| `Report.acknowledge` | Sound for a report that is rebuilt whole. One that is rebuilt from `Changes` alone is still the zero Report when there are none, and acknowledges every answer. A distinct value for "every answer" would end that. |
| `guarded` | Sound. It polls sooner, and still repeats a call only for a notice with a greater number. |
| `addressBook.advise` | Sound. It wraps the refusal, and adopts no list. |
| The note of a cancellation | Sound. It is stored before any witness opens, and has no `Began`, so it is never taken for a fill. Any named copy lifts this refusal, so that copy's being the latest is the operator's word. |
| `mayBeOpen`, `checkWanted` | Sound. Both only refuse, and name a way on. |
| The mark `inherited-1` | Sound. It is synced before the set is made, and 0.5.0 passes over the file. A folder that goes back to 0.5.0 after it has caught up bears no mark, which is within the manual's limit on that release's `erase`. A marked replica writes the mark again at each start, and exits if it cannot. |
| Bulk writes send the last field of `submit` | No objection: they now send the request that updates already send. |

Readiness has one price beyond the stated one. While a log waits for `vouch`, `roll.sh` waits at the first witness that it restarts, so it cannot carry a new image to the nodes after that one which are still ready.

## Tests that had been changed

| Test | Verdict |
| --- | --- |
| `TestErasureSeeds` lists dropped witnesses again | Kept. Limits, faults and assertions are the same, and the operator acts only when the leader asks. It does not check that the leader was right to ask. |
| The fault test's rivals acknowledge their bases | Kept. The checker is the same, and the rivals now follow the manual. They no longer restart between an answer and its acknowledgement, which is left to the client's own tests. |
| `TestRollingUpgrade` | Stricter. It has every earlier roll and three more. The accounts doubled with the rolls, and it still requires them to end in the middle of the move. |
| `TestFaultsAndRestartOnOtherPorts` | Kept, but a little weaker. Only `/readyz` depends on the lease, yet `/metrics` and `/healthz` may now fail for a while too. Those two should be sampled once again. |
| The four tests where a phone's promises end | They assert weaker promises than the expected failures did, so those four issues are restated as limits, and not fixed. Each asserts its promise exactly. The test of a shipped address now allows two tries and not three. |
| `TestFewLargeValuesAreFrozenAtOnce` | Kept. Its 7 s was chosen after the result, but it is a new test, and separates 5.0 s from 9.9 s in simulated time. It bounds a time, though its name speaks of a count. |

## Wrong guesses

- We thought that the returning seed would win an election at once. In eight seeds the running log survived it, and only a restart beside it did harm.
- We thought that `seedRank` had caused that halt. It happens without it too.
- We thought that a witness's `Joined` might be stored, and so outlive its seat. It is not in the file.
