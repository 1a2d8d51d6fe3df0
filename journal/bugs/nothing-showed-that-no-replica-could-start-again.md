# Nothing showed that no replica could start again

**Found** in an earlier round, and kept as a known issue.

**How it showed.** With the servers' signers broken, `status` was content and `--can-restart` consented.

**Cause.** A replica or lookup server called its signer only when it started.

**Fix.** It now unwraps its keys again from time to time, and drops the result. `status` names those that failed, and `--can-restart` refuses them. Asking on each `status` would be fresher, but a thousand servers would then call the key service at once.

**Test:** `TestStatusSaysThatNoReplicaCouldStartAgain`.

**Cost.** A log's key service gets up to one more call in two seconds, and more while it fails. A failure shows within 10 s, or two seconds for each of the log's servers if that is more: half an hour for a thousand. No alert shows it.
