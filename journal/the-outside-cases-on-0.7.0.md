# The outside cases on 0.7.0

The testers' 307 scripts each show one bug of an earlier release. They had not run whole in this round, whose new guards and client outdate many of their set-ups.
**None showed a loss, a wrong answer or a regression.** No code of the product was changed for them.

`cases/adapt.py FROM TO` makes the adapted copy, and `TO/run` runs it from the root of a checkout. It replaces two patches, one of which repeated the same block in 22 cases.

## The runs

All ran on eight cores of a busy machine. `load` and `collapse` ran one at a time, and the rest up to eleven at once.
The first run was on d549fd60, while the adaptations were being written, so it counts each case's result with its last adaptation.

| Folder | Cases | Passed on d549fd60 | Passed on 82f57973 |
| --- | --- | --- | --- |
| admitted | 21 | 21 | 21 |
| adopter | 3 | 3 | 3 |
| apps | 17 | 17 | 17 |
| argued | 18 | 18 | 18 |
| client | 9 | 9 | 9 |
| collapse | 4 | 4 | Not run |
| connectors | 11 | 11 | 11 |
| daily | 8 | 8 | 8 |
| defaults | 6 | 6 | 6 |
| edge | 16 | 16 | 16 |
| field | 3 | 3 | 3 |
| forks | 12 | 12 | 12 |
| history | 3 | 3 | 3 |
| leads | 14 | 14 | 13 |
| ledger | 7 | 7 | 7 |
| load | 6 | 5 | Not run |
| move | 5 | 5 | 5 |
| operator | 9 | 9 | 9 |
| outside | 9 | 9 | 9 |
| pages | 12 | 12 | 12 |
| phone | 11 | 11 | 11 |
| publish | 13 | 13 | 13 |
| quorum | 13 | 12 | 12 |
| record | 12 | 12 | 12 |
| regions | 1 | 1 | 1 |
| reports | 1 | 1 | 1 |
| rescue | 11 | 11 | 11 |
| serving | 6 | 6 | 6 |
| storage | 13 | 13 | 13 |
| stress | 7 | 7 | 7 |
| upgrade | 7 | 5 | 5 |
| vault | 19 | 19 | 19 |
| **All** | 307 | 303 | 293 of 297 |

The counts leave out upgrade/01 and 07, whose copies exit with 0 but can no longer meet their bugs.

Only 17 cases ran on dcbe0d59, which came 23 commits later and changed the servers' gate: `defaults`, `collapse`, leads/12, upgrade/03, and all of `load` but 03. All passed.

## What did not pass

| Case | Result | Reason |
| --- | --- | --- |
| quorum/11 | Failed in both runs | A log that is given its first witnesses stops updating while they cannot be reached. It failed on 0.6.1 too, and is [a known issue](../docs/known-issues.md). |
| load/03 | Its set-up failed in three runs | The new design outdates its search for the servers' capacity. See below. |
| leads/12 | Its set-up failed on 82f57973 | It reads a page of the manual that was merged that morning. It passed on dcbe0d59 with the page's new name. |
| upgrade/01 and 07 | Outdated | Their bugs lay between 0.5.0 and its successor, and only 0.6.1 rolls to this release. The copies start from 0.6.1, so they are **not as strict**. |

**load/03** lowers the lookup servers' share of a processor until a lookup waits 25 ms there, and then adds a tenth. An overloaded server now keeps that wait near 25 ms, since its edges hold or refuse the rest.
So the search ends below the capacity, and lookups are missed before the seal that the case is about.

| Release | The share | Cores | Missed in 6 s before the seal | Missed in 14 s around it |
| --- | --- | --- | --- | --- |
| d549fd60 | The case's search, twice | 0.49 and 0.52 | 9,142 and 9,526 | 4,459 and 5,039 |
| d549fd60 | A search that starts higher, which we did not keep | 0.65 | 2,274 | 1,409 |
| 0.6.1 | The case's search | 0.77 | 0 | 0 |
| d549fd60 | The same as 0.6.1 had, by `LEAST=0.69` | 0.77 | 0 | 0 |

So with the processor time that 0.6.1 had, the seal costs no lookup. That is one run, and says nothing of a server with only a tenth to spare, if this release needs less.

pages/11 passed with little room in both runs: a replica that was repairing itself on a slow disk exited 19 s after SIGTERM, and the script allows 22 s.

## The adaptations

Most follow the changelog's upgrade steps. A wrapper, `cases/operator/keyferry`, adds the flags, which spared an edit to each of some twenty copied libraries.
Each flag lifts a guard that 0.6.1 lacked, so a case cannot pass merely because a new refusal stops it early. **So only `defaults`, which runs unchanged, tests those guards.**

| Change | Cases |
| --- | --- |
| `init --trial`, `receipt record --override`, `token --history`, `lookup --allow-reverted`, `publish --allow-stale`, `diff --exit-code=false`, and `recover --is-off` when it asks | All but `defaults` |
| `--head`, `--nodes-down`, `--including-unknown` or `--erasures-gathered`, when a refusal offers it | Those that the script lists |
| `backup --retain 0`, which stands for a weaker promise, since an erased value now stays for a week by default | Those that search a backup for such a value |
| The bucket is reached through TLS. | Those with a bucket |
| The app calls `Replace`, and takes a flagged answer out of its `RevertedError`. | Each program that called `Update` |
| The app stores its base between processes. | ledger/05, phone/06 and 11, record/95 |
| The base is a lookup's, since the device must write before it owns the label. | phone/01 |
| Tokens and the cluster file name an issuer. edge/05 changes the issuer, where it added one. | Those with token keys |
| The thief vouches for the copied cluster, or the folder forgets the heads that it saw. | `forks`, quorum/02, rescue/09 |
| The operator repeats `rotate token-key drop` once the nodes have their files. | admitted/13 and 20, vault/03 |
| `erase` gets `--sparing-later`, or a repeat after a cancelled recovery gets `--including-later`. | admitted/05, vault/17 |
| The cluster rolls through 0.6.0 and 0.6.1 with no `reserve`, or its sequencer is upgraded too. | quorum/07, upgrade/02, 03 and 06 |
| The operator vouches after the only witness restarts. The verdict knows the state `refuses-certificate`, and still fails if the drop is left out. | operator/05 |
| They passed before they reached their check, and now go on to it. | vault/14, edge/02 and 11 |
| An internal function takes a context. | `collapse` |

A second reader checked the wrapper and seven of the edited cases, and found only upgrade/01 and 07 weaker. The other edits have had no second reader.

Many cases accept a refusal as right, so we read the last line of each pass in the first run, and ran 20 doubtful ones unchanged on 0.6.1.
Eighteen gave the same kind of verdict there, and two needed `--nodes-down` there too. We did not run the cases with `CONTROL=1`, nor the copies against the releases that had the bugs.

## Two failures that were ours

**phone/06 showed a thief's key losing its flag.** The rewritten app had derived its value from an answer before the recovery, and then took a fresh base from `Own` in another process.
That is the mistake that the changelog warns of, and the client cannot detect it. With its base stored, the call conflicts. phone/11 lost a merge in the same way.

**operator/05 showed four nodes accepting a leaked certificate.** It counted each node whose state was not `down`, and `status` now says `refuses-certificate`.

The first wrapper also found itself on the path of any case that runs its own script again, and called itself without end.
