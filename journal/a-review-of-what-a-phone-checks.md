# A review of what a phone checks

A model that had written none of them reviewed four changes: [acknowledging an outcome](the-app-acknowledges-an-outcome.md),
[openings](the-opening-identifies-a-write.md), [revived keys](one-rule-for-a-revived-key.md) and
[unconfirmed seals](no-key-on-an-unconfirmed-seal.md). The designs hold. Four faults were found at their edges, and each fix has a test.

## What was wrong

| Fault | Found by | Fix |
| --- | --- | --- |
| A lookup stored an edit of a revived key, and died before that edit's caveat. A second notice took the edit for the last good value, so it lost its flag. | Seed 11001497 of the search | A new mark never trusts a value that the standing one suspects. |
| `init` and `status` skipped a retired log that was stopped but still in the cluster file. They gave no pin and no warning, and every new client was refused. | Retiring a log with 0.5.0, on real processes | A silent log's archive is read, or they say that its seal is unexamined. |
| A `Report` that an app had rebuilt, as from JSON, passed for the zero `Report`. Acknowledging it ended every repeat, so a background `Monitor` could again revive a revoked key. | Reading | Only a report with no field set stands for every answer. |
| After a thief's unconfirmed seal, lookups failed for up to an hour after the recovery, since only a refusal or an alarm made them look for a notice. | Reading | `ErrUnsupported` does too. |

The first is a gap in the written argument. It says that the last verified value cannot have been flagged, which is true only of a first notice.

One fault is left open, with a test. A lookup that meets an archived log which is slow, but still serves, takes the archive. If the device
owns a label there, that history stays unverified, and says so. Waiting for the log would refuse lookups that the next log can answer, so
the fix is to check the copy once the log is revived. That was not built.

## Can a log hide a write by refusing the nonce?

It can pass off one version as the device's own, if that has the very bytes and the very slot that the device asked for. Other bytes in the
slot, and any later version, are still reported. The fallback also reaches the slot's copy: if the value is then revoked and put back,
and the log retires unread, the repeat succeeds. That history is reported as unverified, where a dishonest log could reuse an opening anyway.

## On real processes

A random load gave 24 accounts up to three devices each, with lost and late requests, failing storage and tokens, and crashes beside `Monitor`.
Half of all outcomes went unacknowledged and were repeated after a crash. It ran through two moves and retirements, through a move that 0.5.0
began, and through two lossy recoveries. In the first two, devices began with the client of 0.5.0. No value was saved twice, no version was missed,
and no `Monitor` succeeded without an answer. It made only one lookup under a standing flag, so the flag's evidence is the search.

Seven stories of equal bytes and lost messages then ran on four clusters: a retirement, a recovery, a move by 0.5.0, and a move that was
upgraded halfway. Each ended as the manual says. Only labels that had no other writer and moved under 0.5.0 met a needless conflict.

The fault drill reported two conflicts with a device's own base. We suspected openings, but its devices had restarted without
acknowledging. They now acknowledge, and the drill's rule is unchanged.

## The rules of the search

One excuse had been widened: a phone's own repair may go unflagged after a second recovery (`revokedIn`). It stays, for these reasons.

1. With one recovery it is the old rule.
2. With two, it covers only a value that this phone wrote after its latest loss, and that is still the last write. The manual says that
   such a value has no flag, so the old rule contradicted the manual.
3. If the second recovery loses a later value that the phone was given, that is a new loss. It resets `revokedIn` and the list of repairs, so
   the revived repair must be flagged.
4. The caveat of the first loss is required in both cases.

`TestASecondRecoveryFlagsAnOwnersRepairOnlyIfThatWasReplaced` shows both sides. We then took the other excuses out, one at a time.

| Excuse | Without it |
| --- | --- |
| `CaveatSeal`, or a `Monitor` that fails with `ErrUnconfirmed`, counts as noticing a lie | 15,000 seeds passed, so we removed it, which was wrong. In seed 11013851 the log shows the owner such a seal, drops it, and deceives a new phone. That caveat is the promised warning, so the excuse is back. |
| A device may write over its own last write | 1,500 seeds pass, since it counts as told of that. It looks needless, but stays until more have run. |
| A change may be an erasure | Seed 11500027 fails on a true erasure. |
| After a lossy recovery, a change may have the device's own value | Seed 11500046 fails, where that value did replace another's. |
| A `Monitor` that overlaps the device's own update may answer from before it | Seed 11500167 fails on such an answer. |
| A device had itself asked for the revived value | 1,500 seeds pass, which is too few for so rare a story. It stays. |
| A flagged answer deceives nobody | The run did not finish. It stays, since the flag is the warning. |

The replaced tests are as strict as the old ones, apart from those that required a bug. One had stopped checking `CaveatSeal` on a new device, after
a restart and from the archive, and that is restored.

## Four limits, tried once more

Each is now under [Where the promises end](../docs/security.md#assumptions), with a test of what holds instead.

| Limit | What we considered | Why it fails |
| --- | --- | --- |
| An older copy of the state opens. | Derive nonces from a lasting secret, so that the copy knows its own later versions. | That secret could rebuild an erased opening. The copy reports those versions already, and one that never wrote learns nothing. |
| A sealed log serves a value that it left with no tombstone. | Ask the successor at every lookup, now that each seal is announced. | The successor can replay a head of the same age. |
| A list of addresses from 0.4.0 is ignored after a theft. | Follow an address that shows a head of the recovered log. | The thief can relay that head, and then takes the tokens. The refusal now names the way on. |
| `Monitor` is refused while an announced successor is down. | Excuse it, now that no key rests on an unconfirmed seal. | The lie drops a confirmed seal, which only the successor records. |

## Seeds

Each seed was played with both kinds of operator. The machine was crowded, so these 17,000 are far short of the 200,000 that we wanted.

| Seeds | Code | Failures |
| --- | --- | --- |
| 11000000 to 11005999 | Before the fixes | 11001497, above |
| 11006000 to 11009999 | 9bb6fdbd | None |
| 11010000 to 11013999, and 11100000 to 11102999 | 168bbf22, which lacked the excuse of an unconfirmed seal | 11013851, above. It passes with that excuse. |

A later run added 79,000, with no failure. Another 4,000 passed with [expected values](expected-values.md), from 11278000 and from 11282000. With about 45,000 from before, some 72,000 of the 200,000 are still owed. The next fresh seed is 11284000.

| Seeds | Code |
| --- | --- |
| 11200000 to 11227999 | d76085e9 |
| 11228000 to 11257999 | 4af4042e, before its last rebase. It fixes [the open fault above](bugs/a-slow-archived-log-stayed-unverified.md). |
| 11258000 to 11275999, and 11400000 to 11402999 | 9e10a55c |
