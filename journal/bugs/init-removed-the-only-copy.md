# `init` let the only cell lose a replica

The find disks/02: class 2, and class 1 for an operator who then deletes the removed node, as `init` says to. Found by the disks tester, a model.

**How it showed.** A log with one cell went from two replicas to one. The one that stayed could copy from nobody, and the log stopped.

**Cause.** `init` allowed one voting cell to change, and did not ask whether there was another. A replica calls only nodes that are in the cluster file.

**Fix.** `init` refuses a revision that removes a replica from every cell of a log, unless it removes the cells altogether. It says to add a follower cell first. It cannot know that such a cell has caught up.

Nor can it know whether a replica that was just added has taken anything over, so it refuses to take that back too. The script of disks/04 does just that, and now stops at the refusal. Its replacement has a follower cell in the
cluster file that is never started, and is otherwise the same.

**Test.** `TestTheOnlyCellLosesNoReplica`. **Cost.** None.
