# `up` vouched for a restore that left no trace

**Found by** the guards' tester, a model, as a lead. It is part of K38.

**How it showed.** A trial cluster's folder was put back as `rsync --checksum` does it, within a minute of the backup. Plain `keyferry up` started it, and a confirmed update was gone. A snapshot of the file system did the same at any age.

**Cause.** [The first fix](up-vouched-for-a-restored-folder.md) went by the files' times, and was then patched with a second test of times. Nothing inside a folder can show that all of it has gone back.

**Fix.** Each witness that `up` starts keeps the size of its largest head in the user's cache folder. `up` does not vouch if most witnesses have less than that. A trial `recover` vouched with no check at all, and now makes the same ones.

**Argument.** The mark is written after the witness's file is synced, and before the witness answers. So a crash or a power cut can only leave the mark behind, and no honest restart is refused.
A head is signed only once most witnesses have answered, so every confirmed update is under most marks. Nothing but `up`'s own consent reads them.

**What we did not build.** Having `down` record the last head would need no change to the witness, but misses a cluster that was killed. A stamp of the file's inode misses a snapshot.

**What is left.** A snapshot that includes the cache folder, or a restore on another machine that keeps the files' times of change. [No rule can see those](restored-auditor-signs-a-fork.md).

**Test.** `TestUpNoticesARestoreThatLeavesNoTraceInTheFolder` fails without the fix. The script `rollback` now requires the new refusal, and then the old one with the marks deleted. No test restores a folder before a trial `recover`.

**Cost.** A trial witness writes eight bytes, unsynced, for each change. The file stays for a year. Other deployments pay nothing.
