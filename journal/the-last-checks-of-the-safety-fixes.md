# The last checks of the safety fixes

[The third review](a-third-review-of-the-safety-fixes.md) only read some repairs, and nobody had attacked the outbox example's change. A model that wrote none of them tried these on real processes.
It found two ways in which the example still replaced a phone's write. Both are mended.

## The outbox example

With PostgreSQL, nine accounts each had another history: edited, set to the same keys, emptied, erased, never published, or reset by a relay that died once it had sent.
A phone wrote all but one, and the service then changed each twice and reset it. We ran that at rest, across a move and a seal, and across a recovery with and without a backup.

**A sign-up replaced what a phone had written since an erasure.** The reason `erased` outlasts a phone's write, by design, and the relay resolved it for any keys that were not an edit.

| Option | Verdict |
| --- | --- |
| Resolve `erased` only after `reset_keys` | Every reused name would need a reset, as would each account that a recovery left erased. |
| A new reason in the protocol | Callers that treat every reason but `erased` as harmless would revive erased keys again. |
| **Compare the label after the conflict, and resolve it unasked only if it has no value** | Chosen. It costs one more call for a batch that has such a conflict. |

The comparison must show the conflict's log and version, or the row waits, so a replica that lags cannot mislead it. `replaces` names that version, so a later write is a new conflict. The new test fails with the earlier relay.
A second reviewer ran eight erased labels on real processes, during a move, after one, and after a recovery from a backup. The five that a phone had written were held, even with an empty value or the service's own. The three with no value were published.

**After a recovery that may have lost updates, any row replaced a phone's write.** `publicationOfCopy` marked each copy `Recovered`, and forgot that a phone wrote it. The example's manual said so of its step after a recovery, but a plain edit did it too.

| Option | Verdict |
| --- | --- |
| The relay holds back every recovered label that differs | Each lost row would go to the operator, and other callers would keep the bug. |
| The copy keeps `WrittenSince` | Needed, but not enough: flagging a value and distrusting a revision each replaced the mark. |
| `WrittenSince` also stands in for `Doubted`, as `ErasedSince` does | Not built. After any move, a row that confirms a phone's value would add a version, which its owner would hear of. |
| **Keep it in all three places, with one more mark, `WrittenAndDoubted`** | Chosen. The marks are values of an existing field, so no encoding changes. |

**The invariant:** a label that has a value is in conflict as `recovered` only if a row or an import wrote that value. `Publication.PhoneMayHaveWritten` decides, and says yes unless the publication shows otherwise.

- **A move or a lossless recovery** already gave a phone's write `WrittenSince`, or no publication. It now carries the new mark too.
- **A lossy recovery** gives it `WrittenSince`. If the label had a row beyond the recovered head, that row had replaced the value, so the copy is `Recovered`.
- **A stolen log's** row beyond the trusted head proves nothing, and has overwritten the earlier publication, so the copy counts as a phone's. The price is that each such account waits for `reset_keys`, or for `publish --replacing`.
- **Distrusting** a mover's copy leaves `WrittenSince` if either that copy or the trusted value may be a phone's. **Flagging** a phone's value leaves `WrittenAndDoubted`.
- **A log that 0.6.0 recovered** called every first version that was out of step `recovered`. It now does so only for one with a revision and no mark.
- **No late row gains.** Every mark is out of step, so a row must still name the version. After a loss, a label that no row has confirmed still answers a late row with a conflict, and not with `stale`.

By reading, replicas of 0.6.1 store the new mark and take it for out of step. Until they are upgraded, they replace `WrittenSince` when they flag a value.
**What is left:** a copy that an earlier release's recovery made has lost the fact for good. The changelog has an upgrade step for that.

Three new simulated tests fail without the fix. Four earlier ones and one row of `judgeRow`'s table expected `recovered` for a value that a phone wrote or may have written, and were changed.
Seeds 78,641,200 to 78,641,219 passed in `TestPublishSeeds`, `TestSourceSeeds`, `TestRecoverySeeds` and `TestBackupSeeds`. Nobody but its author has attacked this fix, and it was not run beside 0.6.1.

## What held

| Tried | Result |
| --- | --- |
| An old log was frozen and recovered from a copy, with a `max_behind` of 40 s. A key was replaced, and the old log thawed without its witnesses. | `recover` waited, and a phone without the notice then got no answer. As a control, a false `--is-off` gave that phone the old key. |
| The same, with the file of the closure deleted | The wait began again. |
| The same, with two of three witnesses restarted | It asked for `--is-off` each time. |
| Five witnesses became three in a revision that the frozen log never read | It asked for `--is-off` with two closed, and waited with three. |
| An erasure was repeated after a next holder's save, from a folder with no record. Only an emptied or restored replica answered, and the rest thawed after 1, 7 or 13 s. | The later key survived that, the next repeat and `--sparing-later`. At 13 s the erasure was only recorded. |
| 0.6.1's client was killed in a first `Update` before it had sent anything. Another device revoked the key, and this release repeated the value with a fresh base. | One conflict: at rest, after a `Monitor`, an erasure, another value, a move and a seal. Over an absence it was saved. |

## Second readings

- The tests of the calls to slower witnesses and of `recover --apps-updated` each fail without their fix.
- We stopped every server for 8 s under `drill steady` at 2,000 lookups a second. All 15,275 misses counted: none was dropped, no second was stalled, and the lag's p99 stayed under 7 ms.
- By reading, a generator's catching up at twice its rate can lengthen a stall by up to a second of its schedule, and `clean` leaves those seconds out, however many there are. `clean_with_stalls` leaves out none.

## Not tried

A log whose heads are dated ahead, since that needs a wrong clock. Still only read or simulated: a replaced voter, the withdrawal of a borrowed vote, and the sealed log's lease.
