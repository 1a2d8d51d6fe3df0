# Checking the promises from the outside

The tests of each part were written with that part, and share its assumptions. So the check was
written apart from the system, starting from a list of what it promises. All figures here are from
one 32-core machine, shared with other work at a load of 30 to 70.

## The promises, and what tests each

| Promise | History rule or drill | Simulation |
| --- | --- | --- |
| A saved update is in every later head | `P1/kept` | the same, and every version is read at the end |
| A refused update has no effect, and a repeated one is applied once | `P1/sent` | the same |
| Racing devices get one order | `P1/one-order` | the same |
| The copy is the last old value | `P1/copied` | the same |
| One head for a size | `P2/one-head` | every signature, released or not |
| Any two heads are consistent, and lead to the final one (P2, P4) | `P2/consistent` | every signed root is in the replicas' history |
| No old value or absence once the label has left | `P3/left` | the same |
| With the new log unreachable, moved labels are refused within a second and the others work | `lose-new-log`, which reports the time | asserted, with the time |
| Answers carry timestamps, which never go back | `P5/dated` | also heads that nobody saw, under wrong clocks |
| A node with an old or empty disk catches up first | the rules above, under `old-*` and `empty-*` | the same |
| A restored log halts rather than forks | `restore-*` | scripted disasters |
| A flipped bit is noticed and repaired | `flip-*` | drawn at random |
| Writes resume within 3 s of losing a leader | reported | asserted |
| Power loss, failing disks, clock jumps | only unsynced appends, emulated | drawn at random |
| Retirement needs a receipt | [added later](checking-restores-and-erasure.md), with erasure | |

## Choices

**Stale reads in a linearizability check.** A lookup may be stale, so its interval starts at minus
infinity. That alone would excuse too much. Its head ties it down: it took effect before the first
time that any client held that head or a later one. `P1/kept` is the other half, and needs no clock.

**Proofs must meet.** Proving each recorded head against the latest is not enough, since each side of
a fork could vouch for its own. The heads at which the proofs end are proven in turn, until one is left.

**Summaries, not records.** For each version we keep the least and greatest size that showed it, the
earliest end and the latest start. A million records took 11 s on one busy core.

**Phones that can be fooled.** The load's phones hold recent heads and fail over, which protects them
from a stale replica. The drill adds new phones that each ask one replica.

## What it found

| Finding | Found by | Outcome |
| --- | --- | --- |
| An update was reported as a conflict, and so as having no effect, though it was saved | The simulation, in 2 of 600 fresh seeds, both while it was repeating messages. Seed 179 of another sweep showed the same. | Fixed in 5287bc0. The next 1,100 fresh seeds passed. |
| Two labels each had a version that no update could account for | `P1/sent`, on real processes, in an overloaded move with 3,000 updates a second. The ledger saw nothing, as nobody had read those versions. | That history was not kept. By reading, it is the same bug: of two hedged replies that arrive together, the client took the one that disowned its write. The fleet then wrote again. |
| The fleet repeated a conflict whose outcome was unknown | Reading that fix | Fixed. |
| After that fix the ledger raised a false alarm when two devices saved the same value in turn, and both were given one version | A replay that the ledger failed and this check passed | The value was current during the second call, so the answer was right. The ledger now objects only to an earlier version, or to another value. |
| Our own search for an order took minutes and 2.4 GB on a replay with 2,000 past events | Running it. We had reasoned that only a broken history could be slow. But the past's updates all overlap, and the search tried every subset of their reads. | The model now refuses a write while reads of the last version remain. The same history takes 0.15 s. |

We found no fork, no lost update and no stale old value in the unmodified system. Each run below had
all 19 faults, one more at the seal and a blackout after it, with a seed drawn for the run.

| Seed | Each log | Traffic | Records | Heads proven | Violations |
| --- | --- | --- | --- | --- | --- |
| 21334 | 3 sequencers, 3 cells of 2 | routed | 60,261 | 378 | 0 |
| 21335 | 5 sequencers, 3 cells of 1, epochs of 250 ms | routed | 53,548 | 1,116 | 0 |
| 28740 | 3 sequencers, 3 cells of 2 and a follower | scattered, aimed at the move | 105,028 | 367 | 0 |
| 20477 | 5 sequencers, 3 cells of 2 | scattered | 57,552 | 330 | 0 |

In the last two, which measured it, writes resumed within 2.3 s of losing both leaders. In all four a
moved label was refused in 0.75 or 0.76 s while the new log was unreachable. A move driven by two
shards also passed, with their histories checked together.

A fault strikes at a random point of an epoch, and the one at the seal within two epochs of the
command. Real processes therefore sample the steps of an epoch, where the simulation aims at them.

## Planted bugs

| Bug | Seeds that failed, of 100 | On real processes |
| --- | --- | --- |
| Sign before commit | 15 | The log halted. The history was clean. |
| Skipped fence | 68 | 355 violations, among them `P1/copied` |
| Missing sync | 28 | 8 violations, among them `P2/consistent` |
| Ignored lease | 6 | 19 violations, among them `P3/left` |

The counts include seeds that only stalled, though at least one must show the bug's own symptom. Each
real scenario passed without its bug.

Our first scenario for the missing sync was the drill's blackout. The log halted and its replicas gave
no proofs, so the history check could only report that it was undecided. We kept the expected symptom
and changed the scenario to a replay, which has no witness. There the log really forks.

## Was the simulation strict enough?

Two things in its planted-bug test looked like loosening.

*A halt counts as catching a lost head.* That is right: replicas refuse to vote for a second head, so
a halt is how a lost one is meant to show. But the test matched the halted log's own message. Now
the oracle must have seen a signature for a size that the sequencers lack.

*The missing sync covers only the Raft entries and the journal.* That is the harder bug to see, so
narrowing it was sound. Planted alone, the Raft log's sync failed 23 of 100 seeds, 4 with a lost head.
The journal's alone failed 41 of 200, all as stalls. But the plant had skipped the journal's whole `Sync`,
which also publishes records to follower cells. A fifth of the seeds failed for that reason, with no
need of a power cut. It now skips the system call alone.

| Weakness | Now |
| --- | --- |
| An answer was compared only with earlier ones, and updates were never ordered in real time. | Every run's history goes through package `check`. |
| No phone repeated an update whose outcome was unknown. | Half do. |
| Nothing checked that timestamps never go back. | Every signed head's is checked. |
| Only one replica's roots were compared with the signatures. | Each replica's head is too. |
| A head signed after the seal, but before the operator heard of the seal, passed. | It fails. |
| A log that refused every user's write passed. | One must be saved once the faults stop. |
| Five sequencers are said to bear two empty disks, and no seed tried it. | It is a drawn fault. |

Still missing: a seed never restores all the sequencers, never takes back two replicas' disks of one
log at once, and never erases a label. Scripted tests have the first and the last.

## The last check, on separate machines

At f96ec61 we tested one claim: killing, pausing, cutting off or restarting a node may cost time, but
never a right answer, and a node with an old or empty disk catches up before it votes or answers. We
ran it once, with a fresh seed, and found no violation.

Each log had 5 sequencers, 3 cells of 2 and a witness, for 200,000 accounts and 1.4 million past
heads. The sequencers had five virtual machines of 1 core, the replicas six of 2 cores, and three
shards of load three of 4 cores. Each server held one node of each log. Each shard ran this, with its
`--spec`, `--dir`, `--shard` and `--start-at`:

```sh
keyferry-fleet drill wave --warm 5s --calm 50s --move-rate 1600 --lookups 3000 --updates 200 \
    --syncs 1 --sleepers 1500 --seed 32537 --history history.jsonl --history-share 0.2
keyferry-fleet check history-*.jsonl --tolerance 50ms  # afterwards, on all three
```

The move ran from 50 s to the seal at 303 s. A power loss drops unsynced writes.

| Seconds | Fault | Requests missed |
| --- | --- | --- |
| 5 to 20 | Both leaders killed, then both paused for 5 s | 0 |
| 24 to 42 | Two sequencers at a time cut off, then deaf, then mute, so that each was struck | 0 |
| 48 to 77 | A sequencer's clock 2 hours back. A cell cut off for 16 s while phones still reached it, with one replica's clock 10 minutes back. | 0 |
| 82 to 91 | A sequencer and a replica back with disks 85 s old. Then power lost on another cell's replica of the same partitions, and both leaders killed. | 154 |
| 104 to 113 | All the new log's replicas killed | 5,376 |
| 122 to 127 | Power lost on every sequencer and replica | 30,528 |
| 141 to 148 | A sequencer and a replica back with empty disks, and power lost on each as it recovered | 0 |
| 158 to 203 | A replica's machine destroyed and replaced | 0 |
| 205 to 212 | Both leaders paused for 5 s | 91 |
| 217 to 224 | Nothing that the sequencers sent reached the replicas | 1,483 |
| 233, 248 | Both leaders killed, twice | 34 |
| 261 to 266, 284 | Power lost on every sequencer and replica, then both leaders killed | 30,751 |
| 315, 331 | Both leaders killed late in the wave, and in the final reading of the labels | 0 |

Another 11 requests were missed as the sleepers returned, with no fault.

| Promise | Evidence |
| --- | --- |
| P1, P3, P5, and one head for a size | The three histories together have 277,424 records of 70,972 labels and 520 heads, and break no rule. Of their updates 12,608 were saved, 52 refused and 28 unknown. The ledgers covered 950,625 lookups and 64,461 updates, read 206,254 labels at the end, and found nothing. |
| P2, consistency | Each shard had the running cluster prove its 518 heads. One shard held the latest head of both logs, and the others' latest were among its own, so the proofs meet. The joint check ran without `--public`. |
| P4, the proof to the final head | All 1,500 sleepers proved their heads within 1.1 s, and closed within 14.1 s. |
| Old and empty disks | No rule broke during or after those faults. |

The cost in time was largest after the two full power losses. In the histories, the old log saved
nothing for 15 and 22 s, of which about 4 s passed before the restart. After the second, the old
log's replicas took 4 to 14 s to catch up.

An earlier run of the same kind, at 2b72cdc, also found no violation in 295,444 records, with 1,500
sleepers. It had power lost on all sequencers, all replicas and all servers, three partitions, paused
leaders, a clock jump of 3 hours, and a replica's and a sequencer's machine destroyed and replaced.

Two drills ran at f96ec61 on ten cores of the shared machine:

| Drill | Records | Heads proven | Violations | Time |
| --- | --- | --- | --- | --- |
| `drill faults --seed 61` | 104,938 | 371 | 0 | Writes resumed within 2.4 s of losing both leaders. A moved label was refused in 0.75 s without the new log. |
| `drill failover --scale 0.001` | 66,132 | 173 | 0 | `write_gap_s` was 1.43. None of 6,426 lookups was missed while a replica was killed, paused, wiped or cut off. Four were missed when the old leader was wiped during the move. |

The run on separate machines does not cover:

- A fault at the seal itself. The nearest was 19 s before it. Only `drill faults` struck there.
- Phones tied to one replica. These failed over, so a stale replica had fewer chances to fool one.
- Votes. A history shows a node that voted too early only if a wrong answer follows.
- Faults of the witnesses, slow, full or lying disks, lost packets, a stopped clock, or more faults
  than the sequencers are said to bear.
- Retirement and its receipt, erasure, follower cells, or full scale.
- The history rules for the four fifths of labels that were not recorded. The ledgers cover those.

## The repeat, after the fix to batches

Commit fcd2e31 made a busy replica refuse part of a batch. So we repeated the check at 7b8c7a3, once,
with a fresh seed and a new plan of faults, and found no violation. It does not cover b5fe9c1, which
came later and changes how a repeated update is known.

The cluster and the command were as above, with `--calm 30s --move-rate 2200 --syncs 3 --seed 204981346`.
The move ran from 30 s to the seal at 265 s.

| Seconds | Fault | Requests missed |
| --- | --- | --- |
| 17 to 28 | Both leaders paused for 4 s, then a leader killed | 0 |
| 34 to 50 | Two sequencers at a time cut off, then mute, then deaf | 691 |
| 50 to 66 | A cell cut off while phones still reached it, and both leaders killed meanwhile | 77 |
| 74 to 85 | A sequencer and a replica back with disks 60 s old. Then another cell's replica of the same partitions cut off, and both leaders killed. | 526 |
| 94 to 100 | All the new log's replicas killed | 3,762 |
| 112 to 117 | Power lost on every sequencer and replica. The old log saved nothing for 22 s. | 26,980 |
| 140 to 152 | A sequencer and a replica back with empty disks. Then power lost on that replica, and both leaders paused. | 97 |
| 161 to 167 | A sequencer's machine cut off, then destroyed for good | 0 |
| 188 to 254 | With four sequencers left, both leaders killed four times and paused once | 1,361 |
| 285 | Both leaders killed in the final reading of the labels | 0 |

Another 6 requests were missed around the seal and the sleepers' return, with no fault.

| Promise | Evidence |
| --- | --- |
| P1, P3, P5, and one head for a size | The three histories together have 283,305 records of 112,242 labels and 488 heads, and break no rule. Of their updates 11,140 were saved, 2 refused and 52 unknown. The ledgers covered 839,427 lookups, 57,360 updates and 800 syncs, read 205,581 labels at the end, and found nothing. |
| P2, consistency | The shards had the running cluster prove all of their 485, 488 and 486 heads. One held every head, so the proofs meet. The joint check ran without `--public`. |
| P4, the proof to the final head | All 1,500 sleepers proved their heads within 0.7 s, and closed within 12.8 s. |

The new refusal was reached, though rarely: it was the cause of 9 missed requests. The gaps listed
above remain, and the nearest fault was 15 s before the seal. No clock was changed in this run.

On ten cores of the shared machine, `drill faults --seed 731831550` had 104,237 records, 322 heads
proven and no violation. Writes resumed within 2.0 s of losing both leaders. The longest gap in
writes was 10.2 s, under `strand-replica`.
That fault also cost 1,436 requests. One replica cut off should not stop a log with three cells,
and the cause is [below](#the-stall-under-strand-replica). No answer was wrong.

## The repeat, after updates got a nonce

We ran the check once more at b5fe9c1, with a fresh seed and a new plan of faults, and found no
violation. The cluster and the command were as above, with
`--calm 20s --move-rate 2000 --syncs 2 --sleepers 1000 --seed 2391858`. The move ran from 20 s to the
seal at 249 s.

| Seconds | Fault | Requests missed |
| --- | --- | --- |
| 3 to 34 | Both leaders killed, and later paused. Replicas paused in pairs for 3 to 5 s, three times. | 0 |
| 37 to 57 | A sequencer and a replica back with disks 40 s old. Then both leaders and another cell's replica of the same partitions killed. Later two cells' replicas of those partitions paused. | 106 |
| 61 to 67 | A sequencer and a replica back with empty disks. Then both leaders paused, and another cell's replica of the same partitions. | 289 |
| 77 to 90 | A cell paused. Then one leader killed and the other paused. | 41 |
| 91 to 94 | Every replica paused | 8,223 |
| About 130 to 140 | A cell cut off while phones still reached it, and with it two sequencers at a time, so that each was struck. The times are read from the misses. | 2,104 |
| 171 to 175 | Power lost on every sequencer and replica, then both leaders killed. The old log saved nothing for 11.5 s. | 14,743 |
| 183 to 238 | Both leaders killed three times, and each cell paused for 4 s | 163 |

| Promise | Evidence |
| --- | --- |
| P1, P3, P5, and one head for a size | The three histories together have 256,457 records of 88,359 labels and 479 heads, and break no rule. Of their updates 10,789 were saved, 1 refused and 9 unknown. The ledgers covered 767,267 lookups, 52,170 updates and 511 syncs, read 205,095 labels at the end, and found nothing. |
| P2, consistency | The shards had the running cluster prove all of their 479, 477 and 476 heads. One held every head, so the proofs meet. The joint check ran without `--public`. |
| P4, the proof to the final head | All 1,000 sleepers proved their heads within 0.4 s, and closed within 6.1 s. |

Of the saved updates, 667 took over 3 s, and the client hedges after 2.5 s at the earliest. We did not
count the hedges. The network repeated no request, so the bug that the nonce fixes is tested only in
the simulation. The earlier gaps remain, and the nearest kill was 14 s before the seal.

### Review of b5fe9c1

This was by reading.

| Change | Verdict |
| --- | --- |
| A seed waits for every replica before its last update | Sound. P5 allows the stale read, and the conflict saved nothing. Every assertion remains, and the replicas must now catch up before that update as well as after it. That one update no longer meets a stale replica. |
| The test of a repeated update moved to the simulation | Stricter where it matters: it uses real replicas in two cells, and demands success where the old test took a doubtful conflict. It drops two easier cases, a repeat with no write between and a label that already has a version. |
| Openings come from the nonce | Sound. They are a keyed hash of the nonce, label, expected version and values, so all replicas agree, and another device's equal value differs. |

The nonce has limits. If a proxy repeats a request and strips the header, or the version is erased
between the two deliveries, a saved update reads as a plain conflict. A caller that picks a guessable
nonce lets the holder of the VRF key test guesses at an erased value. The `client` package draws its own.

### The stall under `strand-replica`

The cause is the drill's earlier bit flips. We first inferred that from the timeline. Later we ran the
same seed again at c9b4638 with `--dir`, got the same stall, and read the nodes' logs.

| Time | Event |
| --- | --- |
| 69 s | A bit is flipped in the log tree of `old-c-1`. Nothing reads it, and the drill moves on. |
| 86 s | A bit is flipped in a partition of `old-b-1`. |
| 115 s | The third holder of those partitions is cut off for 12 s. |
| 30 s after its restart | The scrub of `old-b-1` finds its bit, and it starts to copy from `old-c-1`. |
| 0.5 s later | `old-c-1` finds its own bit, and stops serving too. Both wait for a cell to copy from. |
| The cut ends | Both have copied and caught up, 12 s after the first stopped. |

So all three copies of half the partitions were out at once, and the log was right to stop. We had
guessed that the two scrubs coincided by chance. They did not need to: being copied reads the log
tree. In another run, where `old-b-1` found its bit at 89 s, `old-c-1` followed within 32 ms, and with
the third holder up both were back in 3 s. `flip-*` shows that `fsck` finds the bit, but does not wait for the repair.

## The long simulation

Seeds 1,000,000 to 1,100,011 ran at 282ef59, in 37 minutes on 22 cores. Three failed. In one an update
was applied twice, and in two the test itself was wrong: see [the bugs](bugs.md). After the fix, seeds
2,000,000 to 2,019,999 passed at b5fe9c1. The fix draws random numbers, so it changes what every seed
does, and `TestUpdateThatTheNetworkRepeatsIsSavedOnce` stands in for the one that found it.

## The check of 0.2.0, on one machine

We read the changes from c9b4638 to b0c9ca0 for ways to break a promise, and found none. The
machine was shared, at a load of 20 to 90.

| New promise | Why it holds | Tested by |
| --- | --- | --- |
| A label at or above the leader's fence needs no newer head (P3) | A tombstone is admitted only below the fence, and the seal only once that is at the end. | The simulation, and the probes |
| A new leader need not wait out a lease (P3) | It notes each committed announcement by its own clock, and so late. | The sequencer's tests |
| No cache gives an outdated answer | Each is keyed by an entry or a root, and is read after the lease is checked. A reserved label's absence holds only up to its size. | The probes, which now fill a replica's caches and ask it again, also in a batch |
| A packed answer is the same answer | Packing follows the order of the queue, and abandoned answers are unpacked too. | Every lookup is verified. At 500 a second and more, most runs' bytes show packing. |
| Holds, rehearsals and early epochs change only timing | None of them is an input to admission or to a head. | The rules above |
| A recap hides no forged version | Owner monitoring checks it in the next distinguished entry. | `kt`'s property tests. No history rule covers it. |
| The files of 0.1.0 open whole | A new file replaces the old only after passing its check. | The last two runs below. `fsck` passed on two replicas of the first. |

Each run had a fresh seed and was made once. All heads were proven, and no rule was broken.

| Commit | Drill | Seed | Records | Heads |
| --- | --- | --- | --- | --- |
| 2dfe68a | `faults` | 466893851 | 105,403 | 346 |
| 3b57944 | `faults`, 5 sequencers, a follower, aimed | 157302419 | 453,434 | 401 |
| 3b57944 | `failover`, cells of 3, scattered | 88733535 | 157,954 | 170 |
| d47efae | `faults`, only `lose-new-log` thrice and `strand-replica` | 824565995 | 151,889 | 173 |
| d47efae | `wave`, 2,000 sleepers, cells of 3, a follower | 625761837 | 95,863 | 116 |
| 73bc94b | `faults`, cells of 3, epochs of 250 ms, scattered | 251236897 | 187,910 | 1,072 |
| b0c9ca0 | `faults`, a follower, aimed | 367128126 | 340,475 | 362 |
| b0c9ca0 | `failover`, 5 sequencers, cells of 1 | 731233211 | 71,937 | 168 |
| b0c9ca0 | `wave`, 1,000 sleepers, cells of 3, scattered | 953847358 | 57,393 | 112 |
| 02cedda | `wave` under scripted faults, on files built by 0.1.0 | 790916596 | 116,847 | 456 |
| b0c9ca0 | The same | 496098850 | 113,524 | 447 |

In the second, a moved label was refused only after 2.01 s, while lookups took up to 2.6 s for lack of
processors. A client's patience stretches with its round trips. In the same shape, with less load,
it took 0.76 s or less three times. Simulation seeds 127341706 to 127342205 passed at 3b57944, and
380650353 to 380650652 at b0c9ca0.

No existing fault test became looser, and the four planted bugs are still caught both ways. We
planted eight more in the new paths. Three passed the simulation's scripted tests and its usual four seeds:

| Bug that passed | Now fails |
| --- | --- |
| A batch skips the lease. | `TestAStaleReplicaIsNoLaterThanTheFirstTombstone`, and `P3/left` on real processes |
| A promise gives the sweep in place of the fence. | The same test |
| The fence waits half a lease. It passed the sequencer's tests too, also those of 0.1.0. | `TestAFenceInAHurryWaitsOutTheWholeLease` |

## The check of 0.2.0, on separate machines

We ran it once at 134e493, with a fresh seed, and found no violation. No log halted, and at the end
every sequencer had recovered and every replica served its log's latest size.

Each log had 5 sequencers, 3 voting cells and a follower cell of 2 replicas each, and a witness, for
200,000 accounts and 1.4 million past heads. The sequencers had five virtual machines of 1 core, the
replicas eight of 2, the witnesses one of 1, and the load one of 8. Release 0.1.0 built the files, and
power was lost twice in the first seconds of 0.2.0. Every label was recorded, and lookups were pipelined and packed.

```sh
keyferry-fleet drill wave --probe --warm 3s --calm 20s --move-rate 1100 --lookups 1500 --updates 150 \
    --syncs 0.5 --sleepers 1000 --per-head 20 --seed 115051956 --history history.jsonl --history-share 1
keyferry-fleet check history.jsonl --public public.json
```

The move ran from 20 s to the seal at about 261 s. The misses include the right refusals to phones tied to one
replica. A gap is the longest time between two saved updates of one log, and is given if over 1.8 s.

| Seconds | Fault | Requests missed | Gap in writes |
| --- | --- | --- | --- |
| 9 to 23 | Both leaders killed, then paused for 5 s | 0 | 1.9 s |
| 27 to 46 | Two sequencers at a time cut off, then mute, then deaf | 57 | 2.9 s |
| 49 to 64 | The follower's upstream cell cut off while phones still reached it, and the old leader killed | 199 | |
| 67 to 82 | A voting cell's disks held to 10 operations a second | 46 | |
| 86 to 91 | A sequencer of each log and a replica back with disks 83 s old, then both leaders killed | 29 | 2.0 s |
| 100 to 116 | The follower cell deaf, and a mover killed | 119 | |
| 118 to 122 | Power lost on every sequencer, replica and mover | 12,553 | 11.7 s |
| 132 to 165 | Power lost on the witnesses. A sequencer and a replica of each log back with empty disks, and power lost on each 2 s later. A replica back with its disk from 0.1.0. | 163 | |
| 174 to 183 | A follower's machine paused for 9 s, and both leaders for 5 s | 33 | 2.1 s |
| 187 to 195 | Nothing that the sequencers sent reached the others | 3,871 | 9.4 s |
| 199 to 206 | All the new log's replicas killed | 7,837 | 8.9 s, new log only |
| 211 to 214 | Power lost on every sequencer | 466 | 5.6 s |
| 233 | The new leader killed | 0 | 1.9 s |
| 262, 263 | The old leader killed just after the seal, and a replica of each log as the sleepers returned | 6 | |

One sequencer machine's clock was also 3 hours ahead from 132 to 198 s, and it led the old log from 178 s.
In the quarter of the history that we kept, no timestamp followed it.

| Promise | Evidence |
| --- | --- |
| P1, P3, P5, and one head for a size | 741,034 records of 269,567 labels break no rule. Of their updates 41,031 were saved, 2 refused and 18 unknown. The ledger read 204,027 labels at the end, and found nothing. |
| P2, consistency | The running cluster proved all 491 heads. |
| P3, on a stale replica | The three kinds of phone tied to one replica got 15,315 answers and 1,418 refusals. |
| P4, the proof to the final head | All 1,000 sleepers proved their heads within 0.1 s, and closed within 4.4 s. |
| Old and empty disks | Each such node logged that it had recovered or caught up. The old log's emptied replica was slowest, at 15 s from its second start. |

The run does not cover:

- A fault before the seal is signed, or power lost during the rewriting of a file from 0.1.0. Both were
  aimed at. The first came under a second late, and we cannot show that the second hit.
- Votes. A history shows a node that voted too early only if a wrong answer follows.
- A replica's wrong or stopped clock, full or lying disks, lost or repeated packets, a replaced machine,
  a restore from backup, or more faults than the sequencers are said to bear.
- Retirement and its receipt, erasure, several shards of load, or full scale.
- A lying log, so no history rule tests recaps. Since adf517b package `kt` plays that attack, in
  `TestRecapLeavesThePreviousVersionToBeFollowedAllTheWay`.

## Rules for repeats, owners, recoveries and auditors

Up to 0.3.0 the check took monitoring on the client's word, and had no rule for a recovery or an auditor. `P1/sent` did forbid saving a value twice,
but the load's phones never repeat a call after a doubt. For 0.4.0 the client got a new write path, and lookup servers began to answer monitoring.

So 48 accounts now each have two devices that write over each other, one with `Update` and one with `Replace`. A third of their calls lose the reply or arrive up to 3 s late,
and a sixth are delivered twice. They restart from their files between repeats, and monitor through the lookup servers. No value is chosen twice, so the check can tell whose each version is.

| Promise | Rule | Planted bug | Violations of any rule |
| --- | --- | --- | ---: |
| A repeat is saved once | `update/once` | The client does not know its own earlier write. | 323 |
| An update is a compare-and-set | `update/slot` | It does not compare with its base. | 836 |
| An owner hears of every other version | `owner/told` | It reports only lies. | 352 |
| A recovery keeps the chosen head | `recovery/kept` | It copies an earlier version. | 548 |
| A recovery never hides a loss | `recovery/warned` | An owner forgets its last value. | 41 |
| An auditor signs only the log's heads | `auditor/one-head` | It signs a wrong time, and replicas do not check that. | 61 |
| An auditor recovers from a lost disk | `auditor/caught-up` | It never signs again. | 1 |

Each was caught by its own rule on real processes, and the same drill passed without it. Lookup servers and restores got no new rule, since they make no promise of
their own. Phones tied to one server hold them to `P3/left` and `erasure/gone`, and a restore must halt the log and leave `P1/kept` and `P2/one-head` whole.

**A recovery is a drill of its own.** At the end of the faults drill it would need a third log. The old log dying in its move needs none, and is the harder case, since some labels are in both.
The copy is of a cell that died 8 s earlier. The check drops the versions that the recovery was allowed to lose, and applies the usual rules to the rest.

**The first run reported 9 violations, and the rule was wrong.** It called a version lost if it came after the chosen head and nobody had seen its copy. But the move had copied those
before the log died, and their devices had gone on from the copy without reading it. The drill now reads each contested label's copy, and the rule leaves alone a label whose copy nobody saw.

These runs were on one shared machine at a load of up to 115, each with a fresh seed and made once, on commits between c7e746f and 0bf46b3. None broke a rule.

| Drill | Records | Heads | Repeats saved | Heads audited | Also |
| --- | ---: | ---: | ---: | ---: | --- |
| `faults --audited`, before the new rules | 221,461 | 669 | | | 74 erasures |
| `faults --audited` | 244,186 | 739 | 1,610 | 559 | 77 erasures, and a full lookup server |
| `recovery --audited` | 84,327 | 156 | 426 | | 146 saved updates lost, of which 35 by devices that then monitored |
| `faults --outside`, on loopback | 445,732 | 656 | 1,465 | 356 | |
| `recovery`, on loopback with faults from outside | 170,495 | 215 | 570 | | 512 lost, 115 monitored |
| `faults --outside`, in 16 network namespaces with real partitions | 492,520 | 682 | 1,487 | 363 | |

We also read the idle lease of a resting move, the lease by two clocks and the lookup servers' reading of the past, and found no way to break P3 or to serve an erased value.
One limit remains: a sequencer that is rolled back to 0.3.0 while a move rests does not wait out the long leases that are already granted.

## The check of 0.4.0, on separate machines

We ran two drills at f685e88, each once with a fresh seed, and found no violation.

Each log had 3 sequencers, 3 cells of 2 replicas, 2 lookup servers, a witness and an auditor, for 200,000 accounts and as many past heads. The two logs shared 15 virtual machines
of 2 cores, and the load had one of 8. The leases were 20 s at rest and 4 s in the move. Every label was recorded.

```sh
keyferry-fleet drill faults --outside --spec life.toml --dir D --calm 45s --move-rate 1300 --lookups 1500 --updates 150 \
    --syncs 0.2 --monitor-turn 1m --history-share 1 --seed 10414
```

The move began at 45 s, the seal was asked for at 304 s, and the old log was retired after the last fault. Times are good to a few seconds. The misses are from the progress lines, and include the right refusals to phones tied to one server.

| Seconds | Fault | Requests missed |
| --- | --- | ---: |
| 22 to 50 | Power lost on every sequencer, one then cut off, power lost on the auditors, and both leaders killed | 0 |
| 56 to 102 | A cell paused. Then it and a lookup server cut off while phones reached them, and the leaders paused. One sequencer mute, and another deaf. | 283 |
| 104 to 140 | The move paused. A cell and a lookup server cut off under long leases, the move resumed, and the old leader killed. The fence stood until after 130 s. | 211 |
| 146 | Power lost on every server | 15,401 |
| 171 to 202 | Sequencers, replicas, the auditors and the registrar back with disks over 150 s old, and both leaders killed. Then others of the first two kinds and the auditors back with empty disks, and power lost on the replicas 3 s later. | 60 |
| 210 to 223 | Every lookup server paused for 7 s, and power lost on the movers and the registrar | 10,783 |
| 228 to 240 | All the old log's sequencers restored from before the move. It halted, and went on with its true disks. | 6,269 |
| 252 to 318 | Power lost on each cell in turn, two cells of the new log killed, and a cell cut off twice. Power lost on every sequencer a few seconds after the seal was asked for. | 374 |
| 322 to 346 | Power lost on every server. Then on a replica, a cell cut off, and power lost on the registrar. | Most of the other 13,801 |

| Promise | Evidence |
| --- | --- |
| P1, P3, P5, and one head for a size | 958,320 records of 252,420 labels break no rule. The ledger read 205,743 labels at the end, and found nothing. |
| P2, P4 | The cluster proved all 644 heads, and the archive the old log's 274. The receipt counted every statement. |
| Repeats and owners | 1,507 updates were saved after a call had ended in doubt, each once and after its base. |
| Erasure | 60 succeeded, and no server gave one of their values afterwards. |
| Auditors | 369 of their heads were compared with phones', and both reached the last. Both noticed their old disks and their empty ones. |
| Old and empty disks | Each such sequencer and replica logged that it had recovered or caught up. The only errors in any node's log were the restored sequencers' halts. |

The second was `drill recovery`, with seed 1087, 40,000 accounts and 400 lookups a second, and cells of one replica in the old log. Power was lost on every sequencer and then on a cell of the new log,
and both leaders were killed. One old cell died at 56 s, the rest of that log about 20 s later, and the recovery from that cell was published at 80 s. Its 130,824 records break no rule. It lost 846 saved updates,
all from after the chosen head. Of those, 150 were by devices that monitored afterwards, and each of them was warned. The archive proved the 55 heads up to the chosen one.

These runs do not cover:

- A fault during the retirement itself, a restore of the replicas too, or a full lookup server. Those were tested on one machine only, at earlier commits.
- Votes. A history shows a node that voted too early only if a wrong answer follows.
- Wrong or stopped clocks, full or lying disks, a stolen key, a lying log or auditor, mixed releases, or full scale.

## Rules for servers and restores, and crossing a seal

We had said that lookup servers and restores make no promise of their own. The table of faults in `docs/security.md` makes three, and the check saw their breach only if a moved label or a remembered head happened to show it.

| Promise | Rule | What it sees that no other did |
| --- | --- | --- |
| A server that is cut off refuses once its lease ends | `server/leased` | An answer about a label that has not moved. A lease that lasts an hour too long is caught on real processes. |
| A node that returns catches up | `server/caught-up` | A server that says it is ready and stays behind, while phones fail over to others. |
| A restored log halts | `restore/halted` | A new head at a size of which no phone held the first. It goes by the heads' own dates. |

The last two were tested on planted histories only. We wanted a bound on staleness instead, which would need no record of the faults. But a lease promises only that a label has not moved, and a server that
holds one may be any number of heads behind.

The other changes since 9e9f646 needed no rule. Trails, tiles and lean trees only make proofs, so a wrong one breaks `P2/verified`. A head that is shown earlier is held to the rules for heads, and batched updates to `update/once` and `P1/sent`.

**The drill's own phones did not cross the seal as real ones do.** They were new, and a phone marks its request to the old log only once it has met the successor. So only the load took that path, and it avoids a server in trouble. Now
phones that met the successor during the move look up and sync at each server of both logs, and the drill fails if none crosses.

These runs were on one shared machine at a load of up to 100, each with a fresh seed and made once. None broke a rule.

| Commit | Drill | Seed | Records | Heads | Also |
| --- | --- | --- | ---: | ---: | --- |
| d275eaa | `recovery --audited` | 2376017850 | 75,509 | 121 | 173 updates lost, 60 monitored |
| d275eaa | `faults --audited` | 137645206 | 103,439 | 412 | Ended early: a mover could not take its port |
| 6c27acb | `faults --audited` | 1015532406 | 133,146 | 469 | Ended early: nor could a sequencer |
| e9e8754 | `faults --audited` | 944916273 | 249,743 | 719 | 1,113 lookups at stranded servers, 630 waits, 5 restores; 228 lookups and 207 syncs crossed |
| e9e8754 | `recovery --audited` | 1317230850 | 74,397 | 121 | 170 lost, 39 monitored |
| 982800d | `faults --audited` | 6411093 | 245,696 | 721 | 985 at stranded servers, 630 waits, 5 restores; 227 lookups and 233 syncs crossed |
| 982800d | `recovery --audited` | 59147976 | 79,914 | 141 | 180 lost, 37 monitored |
| Just before 6c27acb | `faults --outside`, in 16 network namespaces | 2232825271 | 490,136 | 681 | 1,073 at stranded servers, and a restore of all sequencers and replicas |
| The same | `recovery`, likewise | 2761812345 | 125,752 | 195 | 606 lost, 108 monitored |

We blamed the first lost port on another cluster. But both nodes had been killed only a moment before, and `Kill` waited only for the lock on the data folder. In a small experiment a killed process still held its port
after its lock was gone in 142 of 300 tries, for up to 6 ms. We did not catch a node in the act. `Kill` now waits for the ports too.

## A review of the tests that changed with it

Someone who changed none of them compared each with its form in 9e9f646.

| Test | Verdict |
| --- | --- |
| `strand-replica`, `strand-lookups` | A lease and 8 s was 11 s in the drill, where the fault had lasted 12. It lasts at least 12 again. Its rules are stricter. |
| `TestAnUpgradedBaseIsTheOneThatAMergeWrites` | It now asks for the whole merge outright, and compares the same bytes. |
| `TestASealLeavesTheLabelsInTheCache` | It expects the opposite of the test that it replaced, as the design now does, and of every part of the file where that checked two. |
| The pipeline's pace | Five cases for two, with the same tolerance and the same claims. |
| The fleet's routes | Stricter: one edge must also give a label the same order twice. |
| `deploy.txtar` | Two new steps come before the revision that it names, which is still exact. |
| The generator's backlog of 3 s | A lookup's wait still runs from its scheduled time, however late it is, and one that fails or is never sent is a miss of at least 1 s. So overload now shows more in the p99, and less in the count of misses. |

## The last check of 0.4.0

We repeated both drills at d5da235 on 16 virtual machines, laid out as at f685e88, each once with a fresh seed. Neither broke a rule.

| Drill | Seed | Records | Heads | Violations |
| --- | --- | ---: | --- | ---: |
| `faults --outside` | 1652932171 | 1,052,053 | 710, all proven, and 282 by the archive too | 0 |
| `recovery` | 2268426303 | 130,217 | 196: the cluster proved 119, and the archive the old log's 57 up to the chosen head | 0 |

The first had power lost on every server twice and on smaller groups, partitions both ways and one way, killed and paused nodes, old and empty disks, and a restore of all the old log's
sequencers and replicas, which halted it. The seal was asked for at 323 s, just after every sequencer lost power, and 137 lookups and 120 syncs crossed it amid further faults.
The history has 930 lookups at stranded servers, 1,654 repeats saved, 66 erasures, 350 audited heads and the receipt. The ledger read 206,544 labels at the end and found nothing.
The faults cost 55,509 missed requests, among them 53,855 lookups. The only errors in any node's log were the restored sequencers' halts.

In the second, sequencers and cells lost power, leaders were killed and nodes were cut off. One old cell died at 57 s and the rest of that log at 78 s, and the recovery was published at 81 s.
It lost 832 saved updates, all from after the chosen head. Of those, 170 were by devices that monitored afterwards, and each was warned. The load cannot follow a recovery,
so most of its requests failed from then on (19,169 missed in all), and the drill's own phones checked the labels.

Every planned fault ran, up to 7 s late in the first drill and 2 s in the second. The gaps listed for f685e88 remain, except for the restore of the replicas.
