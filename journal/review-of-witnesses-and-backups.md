# A review of the fixes to witnesses, recovery and backups

This is an attempt to break [the seating of witnesses](only-old-seats-seat-new-witnesses.md), [the wait for an abandoned log](an-abandoned-log-must-be-quiet.md),
[retention](retaining-erased-values.md) and [the removal of permits](backups-at-a-quota.md). It found four faults. Each fix has a test that was seen to fail without it.

## 1. `up` forked a trial log, with nobody's word

`up` vouched for sequencers that had kept running, before it looked at the witnesses' marks. The argument was that those sequencers hold the ports, so no copy can run.
But `up` moves a copy of the folder to other ports. On real processes we stopped a log by killing its witness, copied the folder, and vouched for the copy, which was true.
A plain `up` in the original then went on too, and each saved its own version 1 of one label. The marks, which copies share, now come first.
A lost witness needs no more than before, since its mark is never beyond the head of sequencers that kept running.

## 2. The wait counted the wrong witnesses

The argument says that every majority of the seats includes a closed witness. But the recovery counted the list in the operator's folder, and the seats follow the list that the leader has.
Take a log of five witnesses, and a revision that keeps three and never reaches the log. The recovery closes two of those, and the log signs on with its other three.
In the simulation the notice was recorded after the wait, while a phone still accepted the old log's key.

| Option | Verdict |
| --- | --- |
| Close every listed witness | It needs no state, since each change keeps most of the list. But the usual disaster takes one witness too, and no wait would then help. |
| Have witnesses store the panel | A new message and a new file, which witnesses of 0.6.1 lack. |
| Remember the list from before every change | A log that went from one witness to three would need that first witness for ever. |
| **Remember the list from before the last removal** | Chosen. The closure must hold at most of both lists. |

The former list is never forgotten, since the folder does not learn when every sequencer has the change. So a log that went from five witnesses to three needs all three closed, or `--is-off`.
An addition needs no memory, because a new witness counts only if it holds a reservation. Two sequences are still not covered, and both need a rollout that was left half done:
two removals of which the sequencers got neither, and an addition that one leader seated and a leader with the earlier file took back.

## 3. A run of 0.6.1 could delete an unfinished run's objects

At a quota, 0.6.1 removes the permit of any unfinished run whose numbers are 2^62 or more, finds no claim, and removes its objects. The new runs kept those numbers and have no permit.
So the first new run in a place, if paused until its lock lapsed, could commit without its objects. New runs now use lower numbers, which 0.6.1 takes for those of 0.6.0 and leaves alone.
We found this by reading. The test checks only the numbers, and does not run 0.6.1 at a quota.

## 4. A refused `recover` left a trial cluster waiting for `vouch`

It restarted the nodes that it had stopped, witnesses included, and did not wait. If every node ran and every log worked, it now waits as `up` does. A damaged cluster is only restarted, since it may never be ready.

## What held

All of these ran on real processes.

| Tried | Result |
| --- | --- |
| Folders of 0.5.0 that never ran `reserve`, directly and through 0.6.0 or 0.6.1, and a folder of 0.6.0 | Each opened, took updates, and survived the restart of its only witness. |
| All three witnesses emptied under running sequencers | `status` printed the `vouch`, and updates went on after it. |
| A restored trial folder, also beside the original's running sequencers | `up` refused. |
| A place that 0.6.1 had written, with a killed run | The next run continued it, and 0.6.1 then refused it. |
| Two runs at once, one of them killed after 20 to 300 ms, 11 times | The place always unpacked, retained the erased value, and gave it to no unpacked log. |
| `--retain 14s`, with a run every 2 s, after a seal | The value left both logs' copies 25 s after its erasure. The bounds are 14 and 28. |
| An ordinary recovery with every disk and `erasures/` lost: at a head before the erasure, with `--lost new`, and from the unpacked sealed log, each with `--revive` | The value stayed erased. One that was erased after the last backup came back, as `--without-witnesses` warns. |
| A sealed log's replica restored from a copy with an erased value | It purged the value once it ran. |
| A theft in a move, recovered to a third log | The thief's erasures were undone and the operator's kept. This is now a test. |

A recovery into the move's own new log leaves the thief's erasures of moved labels, since it overwrites nothing. The manual now says so.
Emptying every witness lets a closed log grant leases again. That does not shorten the wait, which rests on the age of the last head.

## The changed tests

The test of a log that did not reserve fails once the leader neither commits `StartReserving` nor reserves. Each simulated operator that now vouches or says `--is-off` has a test beside it that checks the refusal first.
`TestRollingUpgrade` and the chart's test now have three witnesses, so nothing rolls a log with one witness and vouches. `TestBackupSeeds` checks for erased values only after runs that retain nothing, about a quarter of them, and checks retention in half the seeds.

The adapted outside cases (`cases/backups.patch` in d099c30e, which [`cases/adapt.py`](cases/adapt.py) has since replaced) change what the operator types, and no verdict. We read them and did not run them again. Those that search a place use `--retain 0`, so they show nothing about the default.

## Not tried

A wrong clock on real processes: the package's tests of both clocks cover that. A log whose heads are dated far ahead, which phones would accept after the wait has ended. A bucket at a real quota. A thief who can write to the place can still empty it.
