# Repeated publish revived an erased value

**Found** by a tester, a model: publish/03. A repeat with one file for `--refused` and `--replacing` revived an erased value.

**Cause.** `--replacing` gave a conflict's name to a row whose age it did not know. The first run had written the erasure's name into the list that the second read.

**The first fix** refused that, and a dump whose file is older than the list. A copied or piped old dump still passed, and our own script used such a copy as its fresh dump.

**The second fix** had the list resolve no `erased` conflict, and a replica keep that reason after a phone's write. Two ways stayed open, since a log can lose sight of an erasure.
A phone writes the erased label, which then moves. Or, as a tester, a model, found, the label is made and erased after the backup from which its log is recovered. An old dump could also still undo a phone's revocation.

**Fix.** We had argued that an old dump has the same bytes as a fresh one. It need not. Each row now says when its source was read, in `dumped_at`, and the list says when each conflict was met. Only a later row resolves it.
The check of the file's time is gone. The second fix stays, since it rests on no clock.

**What rests on the caller.** The source's clock is compared with the publisher's. If it is fast, a dump from that much before the conflict passes, unless it is the very dump that was refused, or its time is still over a minute ahead.
A script that stamps an old dump afresh is believed, as is one that gives an old row a `replaces`.

**Rejected.**

- Asking the record of erasures. It is encrypted, so neither a replica nor a publisher can read it.
- Having a recovery write a mark for each erased label that its backup lacks, and a move mark its copies. Those are two mechanisms for two instances. They would miss the moves and recoveries that 0.6.0 has made, and every revocation.
- Requiring a greater revision than the refused row's, which lets through a dump from between that row and the erasure. Refusing pipes misses copies.
- A random name in the list, which the dump must repeat. It needs no clock, but the script that publishes would add it to whatever dump it has.

**Tests.** internal/cli/testdata/replacing.txtar plays both ways on real processes, and the way on. It failed before, at the first way. It replaces the two expected failures, which wanted the reason `erased` from the log and never ran `--replacing`.
The reason is still `written` or `recovered` there. `TestOnlyARowThatWasDumpedAfterAConflictResolvesIt` has the clocks, and `TestAPhonesWriteHidesNoErasureFromARow` the second fix.

The case leads/02 still passes, but now by a refusal, since its dump has no time. A copy that adds the field has its row saved.

**Cost.** A job of 0.6.0 that uses `--replacing` resolves nothing, and exits with 1, until its dump has the field. That adds about 45 bytes to a row. Erased accounts that return cannot be published in bulk by the list.
A replica reads one more version of a label that is in conflict.
