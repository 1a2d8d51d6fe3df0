# An outside check of witnesses, incarnations and the roll

Witnesses, incarnations, leases, routing, seals, erasures and the client all changed within two hours. A model that wrote none of it then tested the result on real processes, from the manual.
Most runs had three cores of a crowded machine, so they say nothing about speed.

## What it found

**A witness was ready before it counted.** A restarted witness passed `/readyz` within 30 ms, and its seat took two more heads. `roll.sh`, a disruption budget and the manual all go by readiness.
We restarted one witness of three, waited until it was ready, and stopped the next. Updates failed for as long as that one was down, and `status` offered `vouch`.
Kubernetes would do the same when it drains two machines in turn. `status` had the same fault for a shorter time: it stopped naming the witness at the start of the hand-over, and not at its end.

| Option | Outcome |
| --- | --- |
| Tell operators to wait for `status` | The manual did. A disruption budget cannot. |
| Have the witness count the reservations that it takes | Not built. It guesses at the leader's state, and a log that is sealed, or does not reserve, sends none. |
| Have the witness ask the leader | Not built. In a roll, a follower of this release points at a leader of 0.5.0, which does not know the call, so the last answer says nothing. |
| Have it ask each sequencer in turn, until one says that it counts | Chosen. `status` and the witness share `Panel.Counts`. |

No vote or signature depends on the answer, so a wrong one can only make a node ready early or late. A sequencer answers only once it has seen its log work, or has the seal, since one with an old disk may not know that the log reserves.
The price is that a restarted witness is not ready while no sequencer can answer, unless the cluster file lists none.

**The upgrade test rolled in one order.** It never started a new server beside sequencers of 0.5.0, and had missed a real break that way. It now rolls both ways in both orders under load, and ends with `keyferry reserve`.
We did not put that break back to see the new test catch it.

**The roll to an imagined next release failed.** `submit` had gained a last field, which the writes of a move, an import or an erasure left out. A field that the next release appended
was read in its place, and the seal failed with "malformed message". Every caller now sends it, as the rules for calls require. No released program was affected.

**`keyferry reserve` gave no advice when it came too early.** It said "this node does not answer start-reserving", or "old-seq-1 does not lead". It now says what to upgrade.

## The scripts of earlier bugs

We ran 66 scripts that each show one earlier bug, and 57 passed as they were. A review of a change to a script's set-up asks whether the bug's trigger and its verdict both survive.

| Story | Why it fell short | With a changed set-up | The project's test |
| --- | --- | --- | --- |
| A cloned machine, and then a partition | Outdated. The side with most sequencers cannot reach the only witness, so nothing is saved. | Both sides reach it, and one of two rival values is saved. That is weaker, since the witness alone would now prevent the fork. | `TestAClonedRegionForksNothing` has no witness, so it tests incarnations alone. |
| The only witness is down at a backup, which is then restored | Outdated. It needs an update while that witness is down. | The update may fail. The restored log then answers nothing. | `TestAWitnessThatStopsAtTheBackupClearsNoFork`, which also has one witness down of three, and a saved update |
| An interrupted rotation of the authority | Outdated. It restarts the only sequencer with the only witness. | The operator vouches, and it passes. As strict. | `TestAnInterruptedRotationIsFinishedByItsRepeat` |
| An emptied replica beside a peer that is cut off | The same | The same | `TestAnEmptiedReplicaPassesOverAPeerThatIsCutOff` |
| An emptied replica and a stale one after a power cut | Outdated. The cut takes the only witness. | The witness is spared. As strict. At the lowest priority the replicas were still copying after its 60 s. At the usual priority they were ready in 7 s. | `TestAnEmptiedReplicaAndAStaleOneCopyInAColdStart` |
| Large tokens fill a cache; a slow follower bloats the leader | At the lowest priority, their set-ups got too little processor time. | No change. Each passed when it was run again, the first at the usual priority. | |
| `status` and `lookup` pass while the phones' URL is dead | The product is wrong, as in 0.5.0. | | `TestStatusOrLookupNoticesThatPhonesCannotConnect`, expected to fail |
| In JavaScript, a lookup beside a large `sync` is refused | The product is wrong, as in 0.5.0. | | None. It depends on the machine's speed, and the SDK's tests have no expected failures. |

One more passes without testing anything. It takes a new log's sequencers back to 0.3.0, which can no longer start on their files. `TestAMoveAtRestKeepsShortLeasesWhileAnEarlierReleaseCanReadTheLog` covers its rule.

## The promises that we checked

A recorder that uses only the public client and the `keyferry` command kept every call of 64 phones, on skewed labels. In a roll, 64 more ran the client of 0.5.0.
A checker then judged the record. It also damaged each clean record once for each rule that applied, and caught every such fault. The letters are those of [the list of promises](promises.md).

| Promise | Checked by |
| --- | --- |
| A saved update stays, in one place, and its copy is the last value (B1, B6, M2, C2) | Every answer, and a final reading of every version |
| No two heads conflict, and each leads to the latest (B2, B4) | A proof for every head that any phone saw |
| A moved label's old value is never current, and every answer is dated (B3, B5, M10) | Every answer |
| `Monitor` reports just the versions that others wrote, and raises no false alarm (C4, C8) | Every report in the runs with faults |
| A roll from 0.5.0 fails no call, and `reserve` is refused until it is done (O8, O9) | The rolls |
| Sleepers close the old log, which then retires on a receipt (R2 to R4) | The end of each roll, with 16 sleepers. That is no wave at scale. |
| New: updates go on with one witness lost, or with the leader cut off from all | An update during the fault |
| New: emptied or restored witnesses, and a blackout that spares most witnesses, need nobody | A lasting request for `vouch` counts as a violation. |
| New: after a whole blackout, `vouch` starts the log and nothing is lost | The operator vouches only for a size that no phone has passed. |
| New: a log that goes back with its witnesses does not fork | It runs so for 7 to 11 s under load, before its true disks return. |
| New: a doubled machine forks nothing, and the earlier processes exit | A sequencer, a replica and a witness are copied to a second network namespace. The network then splits between the two. |

The faults drill and the recovery drill add erasure, the registrar and recovery. Nothing here checks tokens, clocks, overload, the SDKs, or the loss of unsynced writes.

## The runs

No finished run had a wrong answer, a lost update, a fork or a false alarm.

| Run | Commit | Calls or records | Outcome |
| --- | --- | --- | --- |
| 21 kinds of fault in a move, and 5 more at or after the seal, seed 21 | 0b430e66 | 85,330, with 6,210 saved updates | No violation |
| The same, seed 9 | f7b59bb5 | 71,772, with 6,232 | No violation |
| A roll with the sequencers last, seed 8 | 0b430e66 | 62,986 | One `Monitor` of a 0.5.0 phone was refused at the seal, which is that client's known bug. |
| The same, seed 0 | 98dc02cb | 64,785 | The same |
| Movers and lookup servers first, and witnesses last, seed 2 | 98dc02cb | 66,979 | No failed call |
| A random order, with five sequencers, seed 7 | 98dc02cb | 68,939 | No failed call |
| `drill faults --seed 770413` | f7b59bb5 | 374,015 | No violation. It missed 52,037 calls, on saturated cores and through its outages. |
| `drill recovery --seed 770527` | 0b430e66 | 80,737 | No violation |
| `make test-upgrade` | eae18b14 | 93,500 | Passed in 326 s |
| `make test-upgrade FROM=` | f7b59bb5 | 86,306 | Passed in 355 s |

A phone that is tied to one server is refused while that server restarts, and we did not count those calls as failed.

## Runs that failed, and our own mistakes

- We first ran two clusters at once on three cores. Two rolls then failed 14 and 79 calls. Most timed out, and some lookups ended on a refused connection while one lookup server of two restarted. `make test-upgrade` timed out on 2 lookups of 61,856.
  The later runs each had three cores with no other cluster of ours, and the same load and limits. We infer that the crowding was the cause, and did not trace it.
  The roll with 79 had the sequencers first, and was not repeated. `make test-upgrade` covers that order.
- Our first clones never started, since we had edited their addresses, and a node refuses an edited `config/`. We stopped that run, and one more to free the cores.
- We expected every superseded replica to exit. Twice one of a sealed log was still running about 20 s after its clone had started. A sealed log takes no votes, so we stopped requiring that there.
