# The round of bugs

This round began at 0.7.0 (a753aa65), and has four parts. **Three are done.** A part that CI refuses counts too.

| Part | Plan | State |
| --- | --- | --- |
| 1 | Every loss and wrong answer, the crashes of plain use, the refill and the edges' tops, and the eased tests | Done |
| 2 | A nearly full cluster, and then the faults at a quarter of the size. The other outages. | Done, but for what is listed below |
| 3 | Fewer cores, ending with the full size | Done, but the wave missed its time |
| 4 | The bugs of that faster system, and the last checks | Not begun |

All testers and reviewers were models, and the classes are model-labelled. Class 1 loses or exposes data or answers wrongly, class 2 is a crash or an outage, and class 3 breaks another promise.

## Start the next part here

[The known issues](../docs/known-issues.md) list every open bug. Class 1 comes before the rest of this list.

1. **Two wrong answers are known, and both need a replaced server's earlier machine.** Each now has a test, and [one has a mend to try](bugs/an-earlier-machine-resigned-for-its-replacement.md). The outbox's queued reset and `erase` beside 0.7.0 are fixed.
2. **A server's loss, its return and a zone's cut now [cost only their share](faults-at-a-quarter-of-the-size.md#the-second-run-the-faults-cost-their-share)** on 27 machines, so a smaller layout can be tried. A power cut takes just under three minutes.
   **A lost server beside a slow one cost 1.5%,** and [three of seven 16%](faults-at-a-quarter-of-the-size.md#the-third-run-an-excess-does-not-collapse), with no repeats. On one busy machine a slight excess [lost a quarter](the-drill-at-the-limit.md#a-whole-run).
3. **The story is [clean on 200 cores](the-story-on-200-cores.md), outside the generators' stalls, but its wave took 151.5 s.** The changes for speed saved about 7 cores, and made a busy server's lookups wait 3 ms longer.
   The faults at a quarter of the size have not run on them, nor has `drill overload`. [Some small costs](timing-the-gains-of-0.8.0.md) are not traced.
   Two regressions from 0.7.0 are open in the edge, both where a stand-in waits for a loan.
4. **The rest of the work at the limit:** a cold start of 300 nodes does not finish on four cores. Ten of the gauged drill's 57 strikes have run, and three did worse than in 0.7.0. Only new lookup cells are staggered.
   The request path has about 900 more lines than at a753aa65, where it was to have fewer.
5. **Outages that were not begun:** witnesses and leases while the key service is down, a hybrid leader without large packets, a slow signer's lead, and the memory of a recovery from a theft. A lagging voter was tried, and its test conflicts with another.
6. **Fresh seeds are short of their goals.** No simulation has had more than a few hundred on the last two parts' code, and the search for dishonest logs about 6,000.

The runs on separate machines have cost 697 core-hours so far: 194 in the second part, and 137 and 366 in the third.

**A planted bug that no seed catches holds CI up for an hour, in silence.** The forewarning hid `unrecorded-voters`, and we saw that only after 30 minutes. Run `make test-planted-sim` after any change to the fence.

## The bugs that 0.7.0 was known to have

| Class | Cases | State |
| --- | --- | --- |
| 1 | public/01 | [Fixed](bugs/a-late-mount-damaged-every-replica.md) |
| 1 | suspects/01 | [Fixed](bugs/thawed-voters-outvoted-the-phones-clock.md) |
| 1 | suspects/02 | [Fixed](bugs/a-reseed-forgot-a-removed-server.md) |
| 1 | suspects/04 | [Fixed](bugs/a-replaced-replica-ran-on-unseen.md) |
| 1 | suspects/13 | [Fixed](bugs/a-repair-discarded-the-last-sound-copy.md) |
| 1 | restore/14 | [Fixed](bugs/a-leaked-certificate-outlived-its-authority.md) |
| 1 | restore/02, 07, 08, 18 | [Fixed](bugs/an-erasures-reach-depended-on-its-timing.md) |
| 1 | restore/11 | [Fixed](bugs/publishing-revived-a-key-whose-erasure-the-log-lacked.md) |
| 1 | restore/01, 05, 06, 09 | [Fixed](bugs/a-recovery-left-a-thiefs-erasures.md) |
| 1 | suspects/03 | [Fixed](bugs/a-recovery-trusted-witnesses-that-knew-nothing.md) |
| 1 | restore/17 | [Fixed](bugs/a-recovery-counted-the-wrong-witnesses.md) |
| 1 | restore/10 | [Fixed](bugs/erased-values-stayed-in-a-backup-while-no-log-signed.md) |
| 1, 3 | restore/12, 15 | [Fixed](bugs/a-sealed-log-left-with-no-record.md), unless an operator still runs 0.7.0 |
| 1 | restore/13 | [Fixed](bugs/history-called-an-unstamped-row-a-devices.md) |
| 1 | handset/01 | [Fixed](bugs/a-row-republished-a-key-that-a-phone-revoked.md), where a copy shows the revocation |
| 1 | handset/02, 05 | [Fixed](bugs/a-phone-distrusted-bytes-and-not-the-label.md) |
| 1 | handset/03 | [Fixed](bugs/a-failed-expect-stayed-armed.md) |
| 1, 3 | handset/04, 07 | [Fixed](bugs/a-withheld-version-settled-checks.md) |
| 1 | suspects/12 | [Fixed](bugs/too-large-hid-a-saved-update.md) |
| 2 | comeback/01 | [Fixed](bugs/passed-on-lookups-starved-the-refill.md) on one machine |
| 3 | comeback/02 | [Fixed](bugs/an-outage-left-edges-with-shallow-tops.md) on one machine |
| 2, 3 | cells/01 to 04; fringe/01, 02; handset/06, 08; large/01 to 05; life/01 to 03 and 05 to 07; public/02, 03, 05, 06; restore/03, 04, 16; signers/01, 04; suspects/07 to 09 | Fixed. Each has a file in [bugs/](bugs/) that names its case. |
| 2 | suspects/05 | [Fixed](bugs/restarted-voters-leave-accounts-frozen.md), but not after a reseed |
| 2 | A lookup server's return; a lost server; a backlog; many edges' windows | [Fixed](faults-at-a-quarter-of-the-size.md). The windows were measured only in simulation. |
| 2, 3 | suspects/10, 11; life/04; signers/06 | Fixed |
| 2 | limits/01 | [Fixed](a-lost-replicas-lookups.md) for staggered cells, by counts. The case itself has not run. |
| 3 | trace/01 | [Smaller](bugs/followers-took-a-voter-past-its-memory.md), but the case still fails |
| 2, 3 | signers/02, 03, 05, 07 | **Open,** each with an expected failure |
| | Two false alarms | **Open.** [No client can tell them from a lie](two-false-alarms-that-stay.md). |
| | The flaky test | [Fixed](bugs/a-tests-flag-raced-with-the-clients-task.md) |

## What testers found in the third part

| Tester of | Minutes | Finds | Of class 1 | Still open |
| --- | ---: | ---: | ---: | --- |
| The fence's rounds, routing and spacing | 26 | 2 | 0 | None. P3 held in 19 moves. |
| The fixes to `erase` and the outbox | 24 | 2 | 2 | None. That tester reran both fixes. |
| The store, the VRF and batches | 23 | 0 | 0 | |
| The fixes to routing | 16 | 2 | 0 | A stand-in's wait for a loan, with over half of the servers absent |

Two new tests were flaky, and had passed a whole CI run. We met one by chance, and the other by running every new test 64 times on a busy machine, half of them under the race detector. Do that before each last run.

Both finds of class 1 were in fixes of the same hour. A rehearsal found one more bug, [from the first part](bugs/a-held-folder-refused-a-linked-log-tree.md).

| Test that changed | A second reader's verdict |
| --- | --- |
| `TestErasureSeeds` repeats a write; `story` pauses a server; the generators give each step away once | As strict or stricter. The last has no test of the handler that settles a step. |
| A looser check of a repeat's refusal (1b01a61d) | Not shown to be needed, so undone |
| `drill regions` has a lease of 6 s, not 3; `bench edge` opens its connections first | Easier. The first had always meant 6, and the second's earlier figures no longer compare. |
| The pace's cases; a piece's size; the head that a lookup is held to (6319afb5) | As strict, but for a head that arrives during that lookup |
| A prepared write's allocations (f8ee08d2) | A tighter bound, which an occasional allocation escapes |
| [The seeds' last save](bugs/a-seeds-last-save-met-a-late-top.md); the panicking read | Both tests were wrong. The reader made the first stricter, and the second is as strict. |
| The plan's limits, which now compare with `200.toml`; the two flaky tests | Not read by another |

## What testers found in the second part

| Tester of | Minutes | Finds | Of class 1 | Still open |
| --- | ---: | ---: | ---: | --- |
| The core, with a record checked against the promises | 57 | 4 | 0 | An earlier machine that runs 0.7.0 |
| Clients and connectors | 55 | 10 | 0 | Large values hide a thief's key in a sealed log, on a slow link |
| The operator's tools, by the manual | 56 | 7 | 0 | A cancelled recovery's tiles; padding that `status` does not show; a dropped token key at an edge |
| The fixes to erasure, recovery and phones | 12 | 3 | 1 | A false flag after `Unexpect`; a damaged later copy is still refused |
| The fixes to votes and the fence | 30 | 3 | 0 | A reseed beside a dead server. A move waits while the leader cannot call most voters, which `status` now says. |
| The changes to the request path | 29 | 4 | 0 | A distant holder is asked before a near stand-in |

Eight of the last ten finds were made by this part's own changes. No new tester has tried the fixes of the clients' and the operator's finds, or the last fixes of the fence and the edge.
[A second reader](a-second-reading-of-the-tests-at-the-limit.md) judged the tests that changed until 57a2b7ec. Two are weaker because the product changed, and the known issues say how.

## What testers found in the first part

| Tester of | Finds | Of class 1 | Open at its end |
| --- | --- | --- | --- |
| The core, with a record checked against the promises | 5 | 0 | Three, which slow links or a distant cell cause |
| Clients and connectors | 9 | 7 | None |
| The operator's tools | 9 | 4 | None |
| The fixes to leases and disks | 5 | 2 | A replaced follower's successor cannot resign. We undid that fix, which had released a server that held a lease. |
| The fixes to erasure and recovery | 7 | 7 | None |
| The fixes to phones | 8 | 5 | None, but the outbox's relay now needs a grant |
| The fixes to backups, `init` and edges | 8 | 1 | The memory of a recovery from a theft. A slowed seal now recovers, but only in tens of minutes. |
| The second fixes to leases, backups and `init` | 5 | 2 | Former voters vouch for a log's end |
| The second fixes to erasure and phones | 4 | 4 | A killed erasure after a thief's; `Unexpect` after a lookup |
| The third fixes | 1 | 1 | A stalled erasure that was withdrawn |

The first three worked for 36 to 55 minutes each, and those of the second fixes for under 20. Two finds of the first three were one bug. The third fixes had only a few minutes of a new tester.

**Testers found more around the fixes than in all the rest:** 38 bugs, against 23. Some were new, such as a repeat that destroyed the key it was told to spare.
Most were the same mistake on a path that the fix had not reached: a label that signs up in a move, a second recovery, a demoted cell. A case that passes shows little about its kind.

**Forty seeds were too few to land on.** `TestBackupSeeds` passed those, and [failed one in 25](one-extent-for-an-erasure.md#seeds-that-failed-for-their-operator) of CI's 300. CI prints nothing of that job until it ends, so read its log while it runs.

## Promises that are weaker, and other costs

Each bug's file has its own cost, and [the changelog](../CHANGELOG.md) the steps that users must take. These matter most:

- A phone whose clock is a lease fast needs the leader for every lookup. So does every phone, once the log has signed nothing for a lease.
- A contact that saw a recovery's loss must check that label once, even after an honest repair.
- A flooded phone now keeps 24 MiB of a label's changes. Its app peaked at 261 MiB in large/02.
- `publisher/` holds the key to the record of erasures, so its thief can read their references.
- The repeat of an erasure that no node heard may need `--including-later`. `recover` asks more questions.
- The longest seal of a log with a signer takes two hours, where it took ten minutes.
- `init` removes no replica while its log is down.
- Where phones can write, the outbox example needs each account's next change confirmed after a lossy recovery. A recovery without witnesses needs `--head`.
- A move waits for any server that the leader cannot call, and each epoch that advances the fence costs a round trip to the voters.
- A phone that one overloaded server refuses may wait two seconds, where it asked another at once.

## Tests that changed in the first part

[The eased tests](restoring-the-eased-tests-of-0.7.0.md) are restored, but for what that entry lists. These others changed with a fix, and a model that had not written the change read each:

| Test | Change | Verdict |
| --- | --- | --- |
| The client's tests of revived keys, and the search for dishonest logs | They demand the distrust of a label | As strict or stricter |
| The seeds of erasures, recoveries and backups | More faults. After an undated attempt, the operator may use a new reference. | Stricter, but for that |
| Stories in which only a clock dated an erasure (c51e8fd5) | They expect a question | Slightly weaker, and since made strict again |
| The operators of `TestBackupSeeds` and `TestRecoverySeeds` | They [erase as the command does](one-extent-for-an-erasure.md#seeds-that-failed-for-their-operator), and answer questions in order | Sound. One step no longer makes a plain attempt where that would be allowed. |
| `TestAFastPhoneKeepsTheLease...` | Replaced, since it demanded the unsafe answer | Sound |
| Stories of thefts and of lost witnesses | Their operators answer the new questions | As strict or stricter |
| The case public/01 | An adapted copy | Stricter |
| The case life/03 | An adapted copy adds `--log` | As strict |

## Cases in the first part

The cases of the fixed bugs above that need no idle machine passed together on 53cf70a1, life/03 as an adapted copy. That leaves out comeback, suspects/07 and suspects/08, which passed when each was fixed.
Of 45 scripts of this part's fixed finds, 43 passed there. The slowed seal's fails, and one could not build its package without a network.
Of earlier releases' cases, the 100 under argued, forks, history, ledger, move, quorum, record, rescue and vault ran on dd9e7a71. All passed but quorum/11, which is a known issue. The others have run only in part.

## Leads that nobody has run down

- A host name that leads to both a replaced machine and its replacement may stop both. A replica that starts by copying asks no peer until it follows.
- A leader of 0.7.0 gives leases without the forewarned fence. Beside a doubled voter, that may undercut the clearing of its ranks.
- A recovery or a reseed under a running edge, which now sends the size that it has seen as a floor. Staggered cells under backup and recovery, or after `config/` is lost.
- `recover` takes about four mappings for each partition and copy, which at 4,096 partitions may pass the system's limit. A replica's call that fails for want of descriptors can still lead to advice about `--lost`.
- An emptied registrar took 61 s to refill 2,000 cohorts. A report of 32,769 changes blocks JavaScript for 3 s. The Swift example has never been compiled.
- Audited logs with lost keys, hung PKCS#11 calls, and Vault's redirects. No run has lasted over an hour.
- With two voters, one dead, and restarted sequencers, `init` once refused to remove the dead cell. Starting that cell empty cured it.
- `status` calls a log that went by `--lost` retired, and an edge matches logs by name alone.
