# `fsck` called a replica damaged that stopped while it caught up past an erasure

The find gains/02, class 3. 0.4.0 has it too. Found by the gains tester, a model.

**How it showed.** A replica is down while a value is saved and later erased, and is killed while it catches up. `fsck` says that a value does not match its commitment. Started again, it catches up with no repair, and passes.

**Cause.** Its peers have blanked the value in their journals, so it has the version with no value before it has the erasure. The check allows a missing value only once that is erased. A repair, a vouch and `recover` use the same check, and each passes over that copy, which is safe.

**Fix.** Nothing in the folder tells this from a value that was lost, which the check is there to find. So the check now lists such versions, and `fsck` asks the other voting replicas with the new call `erased-versions`, as it asks the later logs [about a sealed one](fsck-passed-lost-values.md).
It passes if each is erased there, and fails if all answer and one is not. If some are silent or of an earlier build, it exits with 3. It also says to start the replica, since the folder is no use as a copy until it has caught up.
A value is blanked only once its erasure has a head, so most voting cells have that. A replica at the final head has no erasure left to reach, and fails as before.

Only `fsck` is more lenient. To every other caller the check still reports damage, so nothing is vouched for, copied or recovered from a partition that lacks a value.

**Tests.** `TestPeersTellAValueWhoseErasureIsStillToComeFromOneThatWasLost` takes the place of the expected failure, which had asked the folder alone to pass. `TestFsckPassesMissingValuesOnlyInANodesOwnFolderAndOnItsPeersWord` has the verdicts. The tester's script passes unchanged.

**Cost.** With no peer running, a value that a faulty merge had dropped gives exit 3 in place of 1. No call is made for a replica that lacks nothing.

**Our first version passed too much** (room/03, class 3, by the room tester, a model; in no release). It exited with 0 if the peers were silent, and for a backup, which `recover` then refused. The advice to empty a replica if another passes could so have rested on a pass that checked nothing.
Now only a node's own folder passes, and only on a peer's word. The rest is not `sound`, and damage in another node still makes the exit code 1.

**Review.** The storage helper, a model that had not written that, found it sound. It killed a real replica between a blank and its erasure, and ran `fsck` in 14 ways: with both peers, one and none, on copies, and beside a damaged node and a running one.
Two results were not the ideal one, and we left both. A copy of the whole bundle passes like the node's own folder, since nothing tells them apart, though it is still told that it is no use as a copy. And the node's own folder exits with 3 if `--data` spells its path in another way.
