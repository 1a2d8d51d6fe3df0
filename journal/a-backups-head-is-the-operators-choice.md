# A backup's head is the operator's choice

## The problem

`recover` refused to end a log before a head that a witness knew of, with one exemption: giving only `--backup` counted as naming the backup's head.
In a trial cluster with sound replicas, an owner replaced a stolen key after the backup. `recover --backup` exited with 0, named no loss, and a new phone got the stolen key with no flag.

## The options

| Option | Verdict |
| --- | --- |
| Print a warning | The loss cannot be undone, and a script reads no warning. |
| Also read the replicas that are found under the folder | It mends only a trial cluster, and only if the replicas survive. |
| A flag that accepts "whatever the backup has" | It would be pasted into a runbook, and we would be back where we began. `--head` names one size and root. |
| Delete the exemption | Chosen, with one addition. |

The addition: with only the exemption gone, a log whose witnesses are lost, or that never had any, would still drop updates unasked, since nobody knows of a later head.
So if a log's only copies are backups, its head must be named unless most witnesses answer and know of nothing later. A sealed log, or one whose end a notice gives, needs no flag.

## What it costs

A running log signs heads when idle too, and a witness holds only roots. So nearly every recovery from a backup now takes one refusal and one more flag.
The refusal comes after the backup has been unpacked, so a large one is unpacked twice, unless the operator takes the head from `backup --json` or `backup check`.

## The tests

`TestARecoveryAsksBeforeItEndsALogAtItsBackup` has the three states of the witnesses. The simulated operator now names a backup's head, in one function of the harness.
Four stories had used a backup as a cheap way to fill with no `--head`, and now say so. We first ran only the files that call `backUp`, and missed one of the four, which left the main branch red for 13 minutes.
