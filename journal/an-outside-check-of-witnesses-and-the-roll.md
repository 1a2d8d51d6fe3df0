# An outside check of witnesses, incarnations and the roll

Witnesses, incarnations, leases, routing, seals, erasures and the client all changed within two hours. A model that wrote none of it then tested the result on real processes, from the manual.
All runs shared three cores of a crowded machine, so they say nothing about speed.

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
| An emptied replica and a stale one after a power cut | Outdated. The cut takes the only witness. | The witness is spared. As strict. | `TestAnEmptiedReplicaAndAStaleOneCopyInAColdStart` |
| Large tokens fill a cache; a slow follower bloats the leader | At the lowest priority, their set-ups got too little processor time. | No change | |
| `status` and `lookup` pass while the phones' URL is dead | The product is wrong, as in 0.5.0. | | `TestStatusOrLookupNoticesThatPhonesCannotConnect`, expected to fail |
| In JavaScript, a lookup beside a large `sync` is refused | The product is wrong, as in 0.5.0. | | None. It depends on the machine's speed, and the SDK's tests have no expected failures. |

One more passes without testing anything. It takes a new log's sequencers back to 0.3.0, which can no longer start on their files. `TestAMoveAtRestKeepsShortLeasesWhileAnEarlierReleaseCanReadTheLog` covers its rule.
