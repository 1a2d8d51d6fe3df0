# A recovery took its witnesses' silence to mean that no head followed

B1, BK7 and O15, class 1. The tester of suspects, a model, found the first form (suspects/03). A tester of this round, a model, found the second.

**How it showed.** Two cells died between their vote and the head, and the third was lost with the witnesses. `recover` ended the log a head early, although both copies had the update. And witnesses that had
been started with empty disks let `recover --backup` drop every later update with no `--head`.

**Cause.** Only a head that somebody reported counted against the end. Any witness that answered counted as knowing the last one.

**Fix.** For a backup, most witnesses must have run since their last reservation. For copies, most must have reserved at least the end, or the command asks for `--head`, unless the witnesses were waived.
Without such witnesses, a copy's later epoch with updates also calls for `--head`, and the refusal prints the head that keeps it.

**What we did not do.** The report proposed to take that epoch by default if most voters hold it. No signature covers it, and one copy given twice looks like two voters. So whoever could write to a copy
could have added a key. The choice stays with the operator.

**Tests.** `TestAnEpochWithNoHeadIsKeptOrGivenUpOnlyByTheOperator` and `TestAWitnessThatHasLostItsMemoryDoesNotShowThatNoHeadFollowed`, and the last step of `TestRecoverySeeds`. Each failed without its fix.
Two older tests had relied on the silent choice, and now take the offered head or check the offer.

**Cost.** One more `--head` after such a disaster, and after a recovery from a backup whose witnesses have all restarted. If the operator gives the epoch up, the values that it replaced are not flagged.

**What the first fix missed.** The tester of the fix, a model, gave a stale copy beside the backup, and the question went away, since it was asked only if every copy was a backup. An unpacked backup passed for a
replica's copy too. The command now asks unless some copy goes further than the backup, and `backup unpack` marks what it writes. `TestACopyThatIsNoLaterThanABackupDoesNotShowThatNoHeadFollowed` failed without
either part. A replica's stale copy alone, with `--without-witnesses`, is still taken as the end, and so is a backup that 0.7.0 unpacked. Nothing shows that those are stale.
