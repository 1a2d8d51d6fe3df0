# The round of correctness

This round began at 0.6.0 (3c32d5c0), and has four parts. **One has been used, and it missed its goal of landing every class 1 fix.** Most of its time was lost to stalls outside the project.
Any bug that this page does not name is open and untouched.

## Landed

| Area | Cases that now pass |
| --- | --- |
| Backups | admitted/07, 21; ledger/07; outside/03, 04, 05, 09; vault/06, 10, 11, 13, 15, 16 |
| Publishing | publish/02, 03, 04, 07, 08, 09, 10, 13, 14; admitted/01; edge/06, 14; leads/14; outside/10. K21 has a test and no case. |
| Tokens | edge/02, 03, 04; outside/01, which lacks a test of ours. edge/15 passes, but is only partly fixed. |

**No new tester has tried these on real processes, and no fresh seeds were run.** The new tests were not run without their fixes. The cases edge/02, 03, 04 and 15 ran on a build that also had the unlanded fix for a dropped token key.
Two changes are of the kinds that need a second reader: a failed backup deletes its own objects (`run.abandon`), and a search with a commitment needs no lease.

Tests put back: T2, T3, T10 (but for the backup tests' repeats), the `/healthz` part of T11, and the workarounds of T16. CI rolls from 0.6.0, and tests buckets.
No second reader has checked those. T1, T4 to T9, T12 to T15, T17 and the rest of T11 and T18 are untouched.

## Written, and not landed

Each is a patch in `unlanded/`, for `git apply --3way`. None has had a review or a whole run of CI. Delete each as it lands.

| Patch | Aims at | State |
| --- | --- | --- |
| `recovery.patch` | Proven inputs, and a final cancellation | It also changes the tests' operators. |
| `erasure.patch` | Confirming an erasure only once no file holds the value; K17 | It has its journal entries. |
| `phones.patch` | The phone's class 1 bugs | Taken in mid-edit. |
| `guards.patch` | quorum/02, 13 and 14, and the operator's guards | Taken in mid-edit. It overlaps `consensus.patch`. |
| `dropped-token-key.patch` | admitted/13 | It passed its case. It needs merging by hand. |
| `consensus.patch` | K5, K6; quorum/01, 03 to 09, 12; ledger/08 | The tests of K5 and K6, and three new ones of progress, pass. **It breaks `TestTwoClonesOfFiveSequencersDoNotJoinThroughEachOther`**, for a cause not yet found. `slowpeer_test.go` does not compile. No case was run. |

## New finds, all open

Two testers, both models, showed each on 0.6.0 with a control. None has a test of ours yet. The core's tester did not report in time.

| Class | Finder | Bug | Cause |
| --- | --- | --- | --- |
| 2 | The clients' tester | One flipped bit in `servers.json` keeps an edge from starting. | `recall` in `edge/data.go` has no checksum, and does not turn to `edge.json`. |
| 2 | The same | Idle connections use up a publisher's descriptors. | `serve` in `internal/cli` has no idle limit. |
| 2 | The tools' tester | With 10 partition bits and 4,096 descriptors, `backup check` and `recover --backup` fail. | They hold about seven for each partition. |
| 3 | The clients' tester | `import` exits with 0 if its file shrinks. | `importFile` never compares its count with the total. Not rerun since the fix to `publish`. |
| 3 | The same | A damaged `edge.json` keeps a renewed certificate out. | `readFiles` in `node/edge.go` returns early. |
| 3 | The tools' tester | `status` on a full disk destroys a new log's voucher unsent. | Not examined. |
| 3 | The same | Short of room, `backup check` stalls and blames a sound backup. | Not examined. |

Their leads, by reading: `AddPins` makes no revision; the messenger example takes a damaged `unfinished-edit` as never sent; `diff` may exit with 0 if its file shrinks. Seen once: short of descriptors, `recover` advised `--without-witnesses`.

## What we would do differently

Land each small fix at once: four large changes were all still unlanded when time ran out. Class 2 work also held files that a class 1 fix needed, for over an hour.
Most open bugs still lack an expected failure, and `docs/known-issues.md` has yet to be folded into the README.
