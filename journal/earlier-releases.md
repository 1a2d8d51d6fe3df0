# Opening what each release stored

The tests open fixtures, and the rolling upgrade starts from 0.4.0 alone. So we also made whole folders with each released program, and finished their story with today's.

**Method.** The programs were those of c9b4638, d9fb3b8, dd8c410 and 155f384, and of 458bd2f, an earlier build of this release. Each ran `up`, imported 100 accounts, saved 16 more from their own devices, erased one, and enrolled two cohorts.
It went on to one of these stages: before the move, half way, sealed, frozen, retired, with the old log's nodes deleted, after a second move and retirement, or, from 0.3.0 on, after a recovery.
The cluster was then stopped with `down`. In a second run it was killed, and had cut cells, and from 0.3.0 on also lookup servers and both kinds of auditor.

Today's program ran `fsck` and `up` on the same folder, with the same devices' states, and took it through the remaining stages. Unless the new log was audited, it then moved to a third log and retired the second.
At each stage owners saved and ran `Monitor`, and a contact looked them up. Past versions were read after the upgrade, and erased ones had to stay gone. At the end a sleeper and a new device looked every label up, a sleeping owner caught up, and from 0.3.0 on so did a phone of the earlier release.

Seven more runs reached a stage with today's program, went back to 155f384, took the next step there if there was one, and came forward again. A migrated phone's state had to be refused there, and left unchanged. One run went through every release in turn.

**Result.** All 79 runs pass on 947d41c8, with 44,735 answers checked. Folders of 0.1.0 and 0.2.0 need `--vouch` once and `cohort freeze --cohorts`, and their receipts must be recorded again before `receipt verify` passes. Their seals may be reported as unconfirmed. The changelog says all four.
We also compared its table of formats with the marks and the stored JSON fields in the code, and added the two fields that it lacked.

The runs have shown two bugs: [one in going back](bugs/an-earlier-init-looked-like-a-fork.md), and [one in recording a receipt again](bugs/an-old-receipt-could-not-be-recorded-again.md).

**Again, with a new script.** It has 30 imported accounts and seven owners, and takes e771368d as the earlier build. It also moves out of an audited log, and deletes the second log's nodes. All 84 runs pass on e771368d with one fix,
[for a bug that they showed](bugs/a-version-was-asked-of-the-wrong-log.md), and 18,334 answers were checked. Its first version wanted each lookup to show the latest save, though a lookup may be stale. It now asks again while the answer's head is older than that save.

**Not covered.** These clusters were made by `up` and stopped for the upgrade, and their phones were the `keyferry` command.
