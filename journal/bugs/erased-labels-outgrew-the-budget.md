# A sealed log's erased labels outgrow the budget

**Class 3, and only partly fixed.** A tester, a model, had read it in the code, and we reproduced it.

**Cause.** A sealed log takes no epoch, so its servers keep every label that has been erased since in memory. No budget counts that.

| Bytes for each of a million labels | Before | Now |
| --- | --- | --- |
| A lookup server's set, measured alone | 121 | 24 |
| A replica's store | 19 | 19 |

**Fix.** A lookup server keeps them in sorted lists, and not in a `sync.Map`. We tried the same set in the replica, where it took 26 bytes, and so left its plain lists.

**Why it is not bounded.** A server could forget a label once it has purged it. But it may later copy that partition from a peer which was restored, or which missed the erasure, and only the list keeps it from serving the value again.
Reading the records afresh at each copy would make every repair of a sealed log wait for the running log. We judged either risk worse than 24 MB for each million erasures. A replica's budget for changes is also idle after a seal.

**Test.** `TestErasuresAfterTheSealStayWithinTheBudget` is expected to fail.

**Cost.** Once a label has been erased after the seal, a lookup server takes a shared lock to read an earlier version. Not measured.
