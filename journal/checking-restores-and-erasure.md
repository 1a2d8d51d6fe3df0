# Checking restores, erasure and retirement from the outside

[The independent check](independent-check.md) had found nothing in some millions of operations, and yet
0.2.0 broke its promises under restores, in the registrar and in erasure. The check knew of none of the
three: it restored only recent backups with every peer up, and never erased or retired. So we listed the
promises again, apart from the code that keeps them, and extended the drill until one run has them all.

## The new promises, and what tests each

| Promise | Rule | Provoked by |
| --- | --- | --- |
| Sequencers and one cell from before a move serve no moved value while the other cells are down, and halt when those return | `P3/left` | `rewind-cell` |
| A log that is restored whole signs and answers nothing until its witness is heard, and then halts | `P2/*`, `P1/kept` | `rewind-log` |
| A restore cannot unseal a log | `P4/receipt`, `P3/left` | `rewind-sealed-log` |
| A lookup server that is cut off answers only under its lease | `P3/left`, `erasure/gone` | `strand-`, `pause-`, `kill-lookups` |
| After `erase` succeeds, no server gives any version of the value, in any log | `erasure/gone` | An erasure every few seconds through all faults, half of those of the move at the fence |
| An old disk does not bring an erased value back, even while the log with the erasure's record is down | `erasure/gone` | `restore-erased`, `old-replica` |
| `erase` does not claim success past a silent replica | `erasure/gone` | `strand-sealed`, `strand-replica` |
| Nothing is erased that nobody asked for, and an owner is warned of nothing else | `erasure/asked`, `P2/verified` | The accounts that stay, and their owners' monitoring |
| The registrar forgets nothing that it acknowledged, on an old or empty disk | `P4/counted` | `old-`, `empty-registrar`, and both again during the retirement |
| No receipt while a cohort is open, and no retirement without one | `P4/receipt` | Two early attempts: with one statement missing, and with no receipt |
| Any head leads to the final one, also when only the archive is left | `P4/archive` | Every recorded head, and twelve devices that return too late |

These promises are not in the drill. The simulation or the command line's scripts have them:

- `vouch`, and a phone's head halting a log whose witness went back too.
- A seal in a distinguished entry. The drill seals at once, since its past is too long to pad.
- That erased bytes leave the disks, and the audit trail.
- That logs retire oldest first, which takes three.

## Choices

**An erasure is an update in doubt, once for each log.** It may add a version to either log or to both,
and its report does not say which. As such it goes through the existing rules, so a lost erasure breaks
`P1/kept`, and a move that revives a value breaks `P1/copied`. Only two rules had to be new.

**Staleness excuses nothing after an erasure.** Elsewhere a lookup may be as old as its head. Here the rule is by the
clock, because the command's success says that no server has the value any more.

**The drill does not judge the early attempts.** It records whatever the operator was told, and the
checker objects. So the same rule is tested on doctored records, which need no cluster.

## The check was wrong once

Its first three runs reported 8, 45 and 6 violations of `P1/one-order`. The fault was the checker's. The
new phones search the new log for a fixed version before the label has moved, and rightly get a proof of absence. The
order rule took that for a stage in the label's life, after which no version could be added in the old
log. No earlier phone had made such a search. That absence now counts for `P1/kept` alone, and both cases are in the tests. We checked
the same three histories again and did not repeat the runs.

## Does it catch anything?

Each new rule has doctored records that break it and no other, or in one case two. For the archive we also changed one bit of one root in a real history,
and that head alone was named. Then we took four of the new safeguards out, one at a time, and ran the matching fault on real processes, once each.

| Taken out | Fault | Reported |
| --- | --- | --- |
| A cold start's questions to cells and witnesses | `rewind-cell` | `P3/left`, `erasure/gone` |
| Its wait for the witnesses | `rewind-log` | `P2/one-head`, `P2/consistent`, `P1/kept`, `P3/left` and more |
| A sealed replica's wait for its erasures | `restore-erased` | `erasure/gone` |
| The registrar's taking of cohorts from the logs | `old-registrar` | `P4/counted` |

Of the four [planted bugs](../internal/testing/README.md#planted-bugs), the missing sync was no longer caught on real processes. Its replay relied on having
no witness, so that phones would see the loss. Now every log has one, and the run ended in refusals and an error, with no
violation. We replaced that replay with the drill's `blackout`, which reports the halt. Without the bug it passes.

## The runs

Each had a fresh seed and was made once, on one shared machine of 32 cores. A full run has 29 faults, one more at
the seal, a blackout and the retirement. Every recorded head was proven, and the old log's also from its archive.

| Commit | Seed | Faults and shape | Records | Heads | Erasures | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 3727b26 | 31221 | The seven for restores, erasure and the registrar | 110,166 | 244 | 31 | The checker's 8, then 0 |
| 4f7c76a | 13137 | Five, with 3 lookup servers | 64,053 | 225 | 25 | The checker's 6, then 0 |
| 4f7c76a | 12165 | All, with 3 lookup servers | 197,270 | 638 | 77 | The checker's 45, then 0 |
| 3b2bd5b | 32760 | All, with 3 lookup servers | 199,775 | 631 | 80 | 0 |
| 3b2bd5b | 18440 | All, with 5 sequencers, cells of 1 and a follower, scattered and aimed | 197,006 | 647 | 78 | 0 |
| c8dfec7 | 19245 | All, with 4 lookup servers, aimed | 199,703 | 629 | 74 | 0 |

## Data of 0.2.0

With 0.2.0's program we made two clusters of 3,000 accounts, with four devices, two cohorts and an erasure. One was stopped at about 40% of
its move. The other was sealed and frozen, with one statement. At 3727b26 and again at b87cd10, both went on through lookups, updates,
monitoring, erasure, the receipt and retirement, and a device that slept through it all carried on from the archive.
After 20 seconds no node's folder held an erased value, while six files held one that was not erased. `fsck` passed on a replica of each log, a sequencer and the registrar.

Those logs were so young that their seals counted as confirmed. A third, with 2,300 past heads, gave its owner the
warning of an unconfirmed move once, and retired. We did not try a pin.

## Tests that changed with the fixes

We read the removed and changed assertions from d9fb3b8 to 3b2bd5b, and found no fault test whose limit, timing or seed had been eased.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestFailedCheckChangesNothing` | One bad reply is now asked for again, so it expects the next refusal and no alarm. | Weaker: it no longer showed that the damage was noticed. We added `TestEveryReplyThatStaysWrongIsAnAlarm`. |
| `TestRotationWithNoRestart` | A phone with the first authority is now accepted. | That is the new promise. Another test refuses the dropped authority's certificates. |
| The torn save, and the registrar's flipped bit | Any cut of a saved file is refused. A damaged statement must come back by itself. | Stricter. |
| `TestLostDiskCannotShortenTheFrozenList` | Replaced by two. | As strict, but `Retire` and `Freeze` are no longer tried while a roster is missing. |
| `TestABusyPipelineIsPackedOnlyIfItAsks` | Packing is gone, and the test says that answers never vary. | Rightly replaced. |
| The client's imports | Three more packages are allowed. | None of them holds or imports a server's code. |
| The simulation and the sequencers' harness | An operator vouches whenever asked. | Harder on safety. A cold start that needs no word is tested only where the operator is switched off. |
| The search for a dishonest log | "Unverified" now excuses a false absence even if the old log answers again. | Looser, and within the rule: an alarm, or a stated doubt. |
| Four tests of the gateway's shedding | Removed with that mechanism. | Its successor had no tests of its own at b87cd10, and got eight soon after. |

## A second reading

A reader who had written none of these changes then went through them, and through the list of deleted tests. Where the text left a doubt, we
changed the test or the code and saw what happened. No product bug came of it, but several tests had become weaker.

| Test | Verdict | What we did |
| --- | --- | --- |
| `TestLateHeadsSendNoWorkToOtherCellsOrMovers`, `TestAnotherMoverStandsInForOneThatReachesNoReplica` | Deleted in a4dc53a with the test before them, and not replaced. The first reading missed that. | Brought back. Both pass unchanged. |
| `TestFloodOfBatchesIsAnsweredInPartAndInTime` | Weaker. With one replica kept busy by hand, it passes with one batch in place of 40. | Kept, and added a flood of syncs to the scheduler's tests, where computing takes time. |
| The gateway's pressure and bound on searches, the throttle, the order of bulk calls | The scheduler's and the gateway's new tests cover these. | Nothing. |
| A rehearsal gives way but ends | Weaker. Nothing showed that a flood cannot starve it, or that the replica gives it the last class. | A test of each. The second fails if it is given the class of writes. |
| `P1/one-order` | As strict. It drops only an absence in a later log that no phone followed the label to, and `P1/kept` has seen that already. | Added a history in which a phone did follow, and the rule objects. |
| The planted missing sync | Weaker. A halt was enough, so no rule of the history had to catch a real loss. | The old replay runs too, on logs with no witness. It reports `P2/consistent` with the bug, and nothing without. |
| `TestArchivedLogIsTriedAgain` | As strict. The forgery must still be reported, and the client now claims less. | Nothing. |
| The dishonest search's rule | Weaker. | Restored. As first written it holds for seeds 0 to 199,999. The client still only says "unverified" of a late copy whose log comes back, so a trace that showed nothing more would now fail. |
| Its laundering | Weaker, since a tenth of the seeds lost their own trace. | Those seeds play both. |
| The anonymous comparison's exemption from tests that damage, refuse or count requests | As strict for every request that they covered before. The comparison has eight troubles of its own, and a count. | Nothing. None of the eight damages its second request, for a consistency proof. |
| Retiring and freezing with a roster missing | Weaker. | `Retire` is tried again, and is refused. `Freeze` failed the old assertion: it now succeeds, since the registrar has the list from the log. The test requires that the list is unchanged and that the receipt is still refused. |
| `TestAFlippedBitIsNeverServedOrVoted` | Weaker. Only a quarter of the cases still rewrote the base, and damage to an open store met only two of the four depths. | Every case that gets that far ends by rewriting the base, and the depth no longer follows from the moment. |
| `mature`, `TestAMergeDoesNotHideDamage`, the cache's test | As strict or stricter. They add two deltas, and a third size of cache. | Nothing. |
| `TestBytesWrittenGrowWithTheDataAndFewAreDead` | New, and its limit was twofold when first committed. Four times the labels cost 1.71 times as much each. | Nothing. |
| `P4/receipt`, for an excepted cohort | Stricter. The receipt must now count its statements. | Nothing. |
| `TestAPipelineThatDoesNotReadIsClosedForTheOthersSake` | As strict against a gateway that closes nothing: with the closing taken out it timed out in five runs of five. It builds the excess up to ten times, and each must end. | Nothing. |
| The planted healed fork | It drops the same comparison in another file, and seed 506 shows it. | Nothing. |

### Promises for which the check has no rule

| Promise | Tested instead by |
| --- | --- |
| All of [recovery](../docs/recovery.md): that no loss is hidden, that erased values stay erased, and that only a threshold of keys moves a phone | The command line's drills and the client's tests |
| The auditor signs one history, also from an old disk, and a log refuses phones once the lag is used up | The simulation. In the drill the client verifies its signature, but no fault is aimed at it. |
| Monitoring and closing tell an owner of every version, also from a lookup server or on an auditor's word | The client's tests and the simulation. The check sees only whether the call failed verification. |
| A lookup is stale by no more than a lease | Only for moved and erased labels, by `P3/left` and `erasure/gone` |
| Labels that have not moved go on while the new log is lost, and the other costs in time | The drill's own steps and the simulation |
| P1 through a power cut, erased bytes leaving the disks, logs retiring oldest first | The simulation and the registrar's tests |

### Its runs

Each was made once, two at a time, on the same shared machine. Each had 3 lookup servers for each log, and 32 faults if the retirement is counted.

| Commit | Seed | New log | Records | Heads | Erasures | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 59ba6f3 | 3146 | Plain | 199,183 | 637 | 78 | 0 |
| 59ba6f3 | 22344 | Audited | 203,844 | 634 | 79 | 0 |
| d4d76c4 | 13190 | Plain | 194,089 | 628 | 79 | 0 |
| d4d76c4 | 1592 | Audited | 197,803 | 642 | 79 | 0 |

All four ended without error. In the audited runs, 14 and 15 calls were refused because the "auditor is too far behind", in a run of seven minutes.
A refusal breaks no promise, and we did not trace its cause.
