# A recovery ignored the heads that its folder knew

**Class 1.** A lead of a tester, a model, which we reproduced.

**How it showed.** Every node of a trial cluster is restored, its witness too. `up` refuses, since the folder has seen a later head, and advises `recover`. That then dropped the later updates without asking. Only the phones were told.

**Cause.** `recover` compared its end with the witnesses and the copies, and not with the evidence that `vouch` reads. A real deployment had the same gap.

**Fix.** It also reads the heads that the folder has seen or pins, and those that erasures record. If one is beyond all that the witnesses and copies have, it asks for `--head`. So does a record of heads that cannot be read.

**Test.** `TestARecoveryAsksBeforeItDropsAHeadThatTheFolderKnows`, on real nodes. Both its parts fail without the fix.

**Cost.** The folder knows only sizes, so the command also asks if the lost heads were idle. If the folder was restored with the nodes, no evidence is left, and only the phones can tell.
