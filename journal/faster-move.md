# A move in twenty minutes

## The problem

The first [full-size move](full-size.md) ran at 23,000 labels a second, and twenty minutes takes 33,400.
Updates had a p99 of 2.9 s, against 2.5, and heads an age of 2.03 s, against 2. Those were three
different causes, and fixing the first brought three collapses of its own.

Where the time goes was not in doubt. In a local move the VRF was 51% of an old replica's processor time and
78% of a new one's, and applying the writes 10% and 7%. That is about 0.25 ms a label in each log.

## Options for the VRF

| Option | Result |
| --- | --- |
| Batch more proofs in a call | Nothing for P-256: 127 µs each for 2 and for 16. Ed25519 already shares its inversions. |
| Our own Ed25519 formulas | Not built. We guess a quarter of one log's VRF, 0.06 cores of a full-size machine, for handling the secret key in new code. See [the VRF](vrf.md). |
| Store no proof of the next version's absence | Not built. Lookups would evaluate it instead, and there are six of them for each label moved. |
| Evaluate it all beforehand, to disk | Not built. It moves the cost out of the twenty minutes without removing it, for a new stored format. |
| **Evaluate it a few seconds early, in memory** | Chosen (9cf41e9). It is no cheaper, but no label is frozen meanwhile. |

Ranks are announced a lease before the fence reaches them, and a label's VRF inputs do not depend on its
value. So in that time a mover has one cell of each log *rehearse* them, and later sends the writes to the
same cells. Preparing the writes of frozen labels then took about 1% of a replica's time.
A mover reports the first rank that it has not rehearsed, and the fence waits there. The report is not
replicated and lapses in two periods, so it can delay the fence and nothing else.

## A pace that a straggler cannot lower

[The old rule](fence-pacing.md) went by `swept`, which waits for the slowest piece of every pass. The new one goes
by the count of tombstones in each head, and remembers the best eight seconds that ended in the last twelve.
Every sequencer keeps those notes by its own clock, so a new leader has the pace, and need not wait out a lease.

These are from the model in `pace_test.go`, for 40 million labels at a limit of 40,000 a second. It has no rehearsals.

| Movers | Old rule (c9b4638), s | New rule, s | With `passIntervals` 4, s |
| --- | ---: | ---: | ---: |
| Passes of 3 s | 1,010 | 1,014 | 1,014 |
| Passes of 4 s | 1,045 | 1,063 | 1,016 |
| 4 s, and now and then a hundredth of one takes 3 s more | 1,983 | 1,063 | 1,020 |
| 3 s, and now and then a hundredth of one takes 15 s more | 2,621 | 1,038 | 1,028 |
| 4 s, and nothing done for 4 s of each minute | 1,168 | 1,099 | 1,049 |
| 3 s, and nothing done for 20 s of each minute | 1,474 | 1,503 | 1,503 |

The third row is close to what the real move did. The last column sets off faster, but froze a small
cluster's labels for 9.3 s where the rule that we kept takes 5.8.

## Three collapses at full size

**Giving way too readily.** With the machines saturated, each epoch's announcement set every replica
rehearsing at once, and lookups were refused in bursts. We spread the rehearsals over the period, and had them
pause while a quarter of the limit on searches was in flight (716ff11). But searches in flight mostly wait
for mates, not for processors, and the move averaged 14,000 a second. Now they pause only at three
quarters, and half as long (4614b17).

**Doing the work twice.** With a limit of 90,000, the move reached 55,000 a second and then fell to under
10,000, on machines that were nearly idle. One old replica's profile had no rehearsal in it, only writes that
evaluated the VRF themselves, and `swept` was 560,000 labels behind the fence. We inferred the rest from the code:

1. A late head timed writes out. Movers suspected those cells, and sent their rehearsed pieces to others.
2. One slow piece kept a mover's share from advancing for six periods, so a second mover began on all of it.
3. Those writes took the replicas' turns from the rehearsals, which timed out, and the fence waited for them.

Each rule had been written for a dead node, and fired for a slow log. Now only a prompt failure brings suspicion,
a replica keeps what it evaluated until the write has settled, and a mover that still reports keeps its
share for thirty periods (d47efae). A simulated stall shows the first step before that commit and not after.
The price is paid by a mover that reaches the leader but no replica: it slows the fence until it is stopped.

**Never getting up again.** In a run that still lacked that commit, a flood of monitoring slowed the replicas for 70 s, and
the move stayed under 2,000 a second for 90 s more. The mover's profile showed copies being proved, so it was the
tombstones that failed: 57,000 labels were tried over and over. Calls shared a replica's turns chunk by chunk, so by our reading a
backlog of them all ran out of time together. They are now served one after another (5a9cf48).
In a test, three calls of 2 s each end after 2, 4 and 6 s, and after 5, 6 and 6 if they share the turns (62c4e72).
The fence had also forgotten its pace by then. It now returns to its best of the last minutes as soon as labels clear
within five seconds (93430c5). In the model a slump of 60 s then costs 61 s, where it had cost 177. The table above is from before this.

## The slowest updates were sign-ups

A new account below the fence needs its tombstone in a head of the old log, and then an epoch of the new one.
A tenth of updates are sign-ups, so by arithmetic they set the p99. Between the two, they waited for wherever
the new log's beat had happened to fall since its last election.

| Slowest of 20 sign-ups, after each of six elections | s |
| --- | --- |
| Beats left to chance | 2.01, 1.70, 1.39, 1.16, 1.74, 1.49 |
| The new log three quarters of a period after the old (95d7d6c) | 1.77, 1.74, 1.73, 1.75, 1.74, 1.73 |

That is the simulation, where a head takes no time, and there the fixed beat is worse on average. At full size a head
took 0.25 to 0.5 s in most epochs of the move. A beat that falls within that time costs a whole period more,
and three quarters leaves room for it. Sending the two writes at once would save more, but would let the new log
hold a value before the old log has let the label go.

## Heads were late by a tier

A replica passed an epoch on only from its journal, after applying and syncing it, so a follower started when its
upstream had finished. An epoch is committed before any replica sees it, so it is now passed on at once (3da1f87).
With this and the rehearsals, the next full-size run had a head age p99 of 1.7 s, on saturated machines.

Reading the change against [reseeding](../docs/operations.md#when-every-sequencer-is-lost) found a hole. A follower can
now hold an epoch that no voting cell has, and reseeding would have waited for ever for the voters to get it. It
now counts only voting cells as holders, and takes such an epoch back.

A lookup of an announced label also used to wait for the latest head to reach its replica. The leader's answer
now carries that head's fence, and only a label below it waits.

## An idle leader used a core

At 3,000 updates a second the old log's leader sent 43,000 TCP segments a second. Each of 32 replicas submitted twelve
batches a second, and each batch had a round of Raft to itself. Batches now wait up to 40 ms for one another, and the
end of an epoch takes the waiting ones along, so no write is later (ec0e212). In the simulation, 400 batches in a
second took 4,100 calls between five sequencers before, and 520 after. The entries on disk are as they were.

## The aimed drill

`drill move --scale 0.01 --updates 3000 --aim` sends the full rate of updates at the labels that are moving, with
every node and the phones on one machine. It first collapsed on a mutex in the client, with 13,000 calls queued (f0d4bdf).
It went on collapsing, and for several runs we blamed other work on the machine. Then it did the same on a quiet one, with a
quarter of the processors idle. The generator's threads were running on 7.1 cores and waiting in the kernel's queues for 15.9.
Linux shares processors out by session, and each of the twenty nodes had a session of its own.

| 32 quiet cores, one run each, at b0c9ca0 | Violations | Missed | Mid-move p99 | Lookup p99 | Cores: servers, generator |
| --- | ---: | ---: | ---: | ---: | ---: |
| A session for each node | 0 | 72,702 | 27.3 s | 3.7 s | 15.6, 6.6 |
| Nodes in the generator's session, with `Setpgid` in place of `Setsid` | 0 | 879 | 5.7 s | 1.7 s | 17.0, 8.3 |

We kept the second. Even so the drill needs more than that machine has in the burst after each head.

## What we do not know

We tried twice to compare c9b4638 and the new code on eight cores. Both times the machine was shared, and runs of the same
code differed fivefold, so we draw nothing from them. The collapses were seen only at full size, and their
fixes were tested in the simulation and the model, which have no processor time.

[The full-size run](full-size-again.md) that followed held its limit of 40,000 a second through four killed nodes. Its machines were
half idle, so it does not show that the collapses are gone. On saturated ones the move ran steadily at 16,000. At 134e493 the aimed
drill missed nothing, with a mid-move p99 of 3.0 s. A run at 485ca17, with other work on the machine, missed 6% of lookups.
