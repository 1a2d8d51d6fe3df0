# Erase held every label in memory

Found by two testers, both models, as large/04 and restore/16.

**How it showed.** Erasing one label took 115 MiB once 300,000 had been erased. Repeating an erasure of 60,000 labels took 528 MiB.

**Cause.** The command sealed, opened and indexed every record to learn about its own labels. A repeat kept each label's verified answer until it had read them all.

**Fix.** It reads the folder's files and the keepers' records as streams, and keeps only its own labels' fingerprints. A repeat plans 1,024 labels at a time.

| Case, one run each on four shared cores | The report | Now | Its control |
| --- | --- | --- | --- |
| One label after 300,000 | 115 MiB | 22 MiB, 2.3 s | 6 MiB, 1.0 s |
| A repeat of 60,000 | 528 MiB | 165 MiB | 115 MiB |

**Tests.** `TestAnAttemptHoldsOnlyWhatConcernsItsLabels` and `TestARepeatReadsItsLabelsABatchAtATime` fail without their fixes.

**What is left.** The command still reads every record, so its time grows with them, and it now fetches those that its folder has too. `erasures`, the check before a move and a recovery still index the whole record.
