# A successor that barely fit filled during the move

Class 2. A reviewer, a model, argued that `migrate start` left no margin. **Fixed.**

**How it showed.** We built the programs with a limit of 500 versions a partition, and gave the new log two partitions. `migrate start` accepted 950 labels, and 300 more signed up during the move. It stopped for good at 810 of 1,250. `status` said that it would go on by itself,
and `migrate resume` that the log needed more `partition_bits`, which nobody could give it any more. Each update of a moved account then used up what was left, after which none could save, not even to revoke a key.

Nothing was lost. We stopped both logs, and a recovery to a third copied all 1,250 labels.

**Cause.** The old log cannot name another successor, and the new one cannot move until the old is sealed. The check before that step compared the labels of that moment with all the room.

**Fix.** Until the old log has named it, a successor needs room for twice the labels. One more partition bit costs little. From then on only the plain sum is refused, since a margin would only stop a move that may yet end. The rule follows the old log's record and not the plan,
so a command that died between the two can be repeated. The refusal, the fence's obstacle and `status` now name the recovery.

**What that left open.** No margin bounds what users write. With the default partitions it takes 1.9 billion writes before the seal. We went through two cures, on paper.

- *Let copies pass the limit.* The files' margin is there for the next move's tombstones. A log that sign-ups have filled needs all of it, and a replica that cannot write its file exits, in every cell at once.
- *Keep room for the labels that are yet to come.* The new log's replicas would have to follow the old log's count, and the old log refuse sign-ups by the new one's. Users would be refused sooner, and the proof that [a refusal is final](a-full-log-disowned-a-saved-update.md) needs a count that never falls.

Both risked more than a recovery costs, until the voters' files lost their limit. The first cure is now free, so a full log takes a mover's copies, and the fence no longer waits for room in it. The move ends, the old log is sealed, and the full log can be moved in turn.
Users' values are refused by the same count as before, which never falls, so a refusal is as final as it was. Moved accounts still take no update until that second move.

**Tests.** `TestAMoveEndsThoughUsersFillItsSuccessor`, `TestAMoveThatMightNotFitIsRefused` and `TestAFullLogIsReported`.

**Cost.** One more read, only where the margin is missing.
