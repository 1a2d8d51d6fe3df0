# Recoveries that passed their guards

We tried to break [the shared record of erasures](../erasures-outlast-the-folder.md) from the manual, on real processes, without having written it.
Each log had one sequencer and one replica, and there was no load.

## What held

| Tried | Result |
| --- | --- |
| A colleague erases, that folder is lost, and a third recovers from an earlier backup (no witness, three, and a trial cluster) | Still erased. |
| A blackout of the only log, with its only witness restored; or with one of three restored and one emptied | Refused. With the waiver, the value came back only in the first case, where no record was left. |
| One witness emptied, one that missed the erasure, and the third paused | Refused, also once the third was back. Still erased with the waiver. |
| Two recoveries in a row, with `erasures/` and `recovery/` deleted in between | Erasures held, and values that were saved after them were kept. |
| An erasure fails while the log is dead, and is withdrawn | The recovery asked first, and kept the value. |
| The authority and the token key are rotated after the erasure | The records still open. |
| `recover` of 30,000 labels is killed, and another folder goes on; a trial cluster's is killed four times | Both ended, still erased. |
| `--cancel`, an update and an erasure, and then a recovery to a replacement log | Both were kept. |
| After the notice, the old log's witness is emptied and its nodes start | The log waits for its witness. |

## What did not

| Finding | Cause | State |
| --- | --- | --- |
| One of three witnesses misses `--cancel`, the log saves an update, and another witness is lost. Step 7 published the old fill, without that update. | The check refused only if most witnesses said "open", so silence counted as "closed". | Fixed. One open witness is enough, unless most are closed. |
| In a trial cluster, a backup by 0.5.0 brought back a value that a colleague had erased, with no waiver. | The check for such backups was skipped there, even for a named `--copy`. | Fixed. Only the cluster's own folders are exempt. |
| In a log with no witness, step 7 publishes a cancelled fill, and drops later updates. | Only witnesses record a cancellation. Step 5 needs no waiver there either, if a running replica is sure of the erasures. | Fixed. `--cancel` leaves a note beside the fill's. |
| A backup by 0.5.0 needs no waiver once a replica of this release has started on it, so an unshared erasure is undone. | The check looks for `erasures-1`, which a replica creates before it has caught up. | Fixed. Such a folder is marked until the replica has caught up. |
| A fill copies a value whose erasure was withdrawn. A repeat from another folder asks about it, accepts `--erasure ID`, and leaves the value. | A copy never replaces one, and a fill's note lists withdrawn erasures as if it had applied them. | Fixed. The repeat refuses, and names `erase`. |

The fixes only add refusals, and each refusal names a way on, so none can make a recovery impossible.
A cancellation succeeds at most witnesses, and step 7 without a waiver hears from most. So it hears from one that was opened, unless that one's disk was restored.
The tests of all five are in `simtest/recovery_guards_test.go`.

Our wrong guess was that a rotation would change the records' key, and so hide them all. We did not try `--stolen`, a move in progress, or several cells.

## Why the later fixes are safe

A second reader reviewed the first two fixes and made the rest, which have had no review of their own.

**A cancellation.** Its note is in the folder before any witness is opened, and goes to every keeper that answers. The new log must be running,
so its replicas are normally among them. Nothing takes the note back, so every later step 7 for that target needs named copies or `--head`.
That also covers two gaps that the review found in the rule for witnesses: all of them silent under a waiver, and a restored one.
The review found too that a folder which was merely found in a bundle passed for the latest copy, even if it could not be read. It no longer does.
In a log with no witness, nothing notices a start without `--cancel`, or a colleague's cancellation that reached no surviving keeper.

**An erasure that was passed over.** Before its first copy, each run notes the erasures that its folder has withdrawn. Another folder applies such an
erasure only if the operator names it, and that is now refused while the fill's copies may be served. Withdrawing it there too always lifts the refusal.
One gap is left, by reading: `--stolen` ignores another folder's withdrawal, so a repeat from a folder that holds the erasure itself is not asked.

**A backup by 0.5.0.** A replica that finds a store and no `erasures-1` syncs the empty file `inherited-1` before it creates the set. It removes that mark
once it serves under a current lease, and so has every erasure that its log has taken. At no crash does the folder have the set and lack a mark that is due.
Being ready is too weak, since a replica of a sealed or leaderless log can be. So the copies of a log that 0.5.0 sealed always need the waiver.
We marked the doubtful folders and not the sound ones, so that a new replica writes nothing more.
The review found that any one later copy excused all of a log's copies, even if it was not read. Now each copy that is read counts by itself.
