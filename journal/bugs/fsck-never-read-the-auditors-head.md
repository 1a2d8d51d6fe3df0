# `fsck` never read a replica's copy of the auditor's head

The find runbook/05, class 3, and an outage if the backup is then needed. Found by the runbook tester, a model.

**How it showed.** An audited log was sealed, and its auditor switched off. One bit of `audited` was flipped in a backup of a replica, and `fsck` passed it. Restored from that backup, the log refused every phone.

**Cause.** That file belongs to the follower and not to the store, and `fsck` checked only the store.

**Fix.** It now fails a replica whose file is damaged. In a sealed log with an auditor it also wants that auditor's signature on the final head, so a file that is missing or old fails too. A running log needs none, since the auditor sends the next.
We looked for other files that it passes over. A damaged `owner` is written again at the next start, and `revision/` is only a second copy of `config/`.

**Tests.** The script `auditor` of the commands, and `TestASealedAuditedReplicaNeedsTheAuditorsFinalSignature`. The tester's script passes.

**Cost.** One small file and one signature. A replica that was stopped in the moment between its seal and the auditor's signature now fails, and is told to start again.
