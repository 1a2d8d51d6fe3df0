# A recovery accounts for every account

**The problem.** Four cases (restore/01, 05, 06 and 09) ended `recover --stolen` with exit code 0 and a thief's erasure in place. Each had its own gap, and the manual had a sentence for
two of them. The command asked only "may this value be copied?", so no step was answerable for an account that ended up erased.

**The rule.** An account is left erased only if the chosen heads show that, or an erasure that stands covers its value, or the operator has accepted its loss by name. `checkAccounts` is the
one place that decides. It replaced the warning about the folder's own erasures, `Log.Trusted`, and the separate refusal for values that had vanished with no record.

**The options.** We reasoned about these, and built only the last of each pair.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Did an erasure follow the trusted head? | Compare the record's times and sizes. A thief with the folder writes those. | Look at the signed data. If the label's last version at the head is a user's value, the erasure came later. |
| What has the target lost? | Ask it about the labels that some record names. An erasure made with the operator's key alone has no record. | Its replicas list their marks of erasure, by a new call. |
| How is a loss accepted? | A flag for each label, which does not scale, or one bare flag, which would accept a list that nobody saw. | A digest of the printed list. Another list needs another digest. |
| A thief's mark in the target, when a copy has the value | Write the value over it. The target may have had a later one, and a fill never overwrites. | Name the account, and point to a third log, which restores it. |
| Is the rule only for thefts? | Yes, which would have changed fewer tests. But a second recovery that reads the robbed log again declares no theft. | Lost values are named in every recovery. Only the doubt about complete erasures needs `--stolen`. |

**The argument.** A label ends erased in one of three ways: the target already has a mark, the deciding source's last version is a mark, or the fill writes a mark for a value that does not open
or that an erasure covers. `weighTarget` sees the first, and `weighErasures` the other two. A mark that is a log's first version was copied, so it is judged by the log before. A value found in another
log is taken only if it opens the commitment that the chosen head signs, so the search can restore nothing that the head does not vouch for. The erasure log still decides whether it is copied.

**The cost.** After a theft there is one more scan of each source, and one to three questions to the target for each label that it holds as erased. The search reads every copy once more, but only if a
value is missing. We timed neither. The command may name too much: an erasure in the target from before the theft is asked about, and a mark that a later erasure destroyed cannot be told from a value.

**What it does not do.** It asks no running sealed replica for a missing value, and reads no log that the backup only retains. Such an account is named.

**What went wrong on the way.** Our first version still took a value as rightly erased if it was gone and some erasure covered it, even one that another folder had withdrawn. Reading the simulation's
lost folders showed that, and such an erasure is now asked about. With one victim, 40 seeds of `TestBackupSeeds` never drew restore/01, so its thief now erases most accounts.

**The seeds.** With one fix taken out, this many of seeds 0 to 39 failed.

| Fix taken out | `TestRecoverySeeds` | `TestBackupSeeds` |
| --- | --- | --- |
| The search of other logs | 7 | 4 |
| Asking about the folder's own erasures | 4 | not run |
| Asking the target | 3 | not run |
| Naming the lost accounts | 4 | 2, while the thief had one victim |
| Asking about an epoch with no head | 5 | not run |
| Not counting emptied witnesses | 2 | not run |

The seeds do not draw former lists of witnesses, rows, or a second recovery from a folder that lacks the notice. Those have stories.

Fresh seeds 81000 to 81299 of `TestRecoverySeeds` passed. Of 81000 to 81199 of `TestBackupSeeds`, two failed, 81016 and 81070, and neither had drawn a thief's erasure. In both, the old log had erased a value
that the new log's copy still had, and the recovery refused for want of a record that covered the copy. We did not reach 1,000 fresh seeds.
