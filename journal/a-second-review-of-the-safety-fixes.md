# A second review of the safety fixes

This checks the repairs that three reviews made: [revived keys](a-review-of-revived-keys-and-tokens.md), [witnesses and backups](review-of-witnesses-and-backups.md)
and [repeats of erasures](review-of-repeats-and-withheld-versions.md). It also takes up what they left open.

## What it mended

| Fault | Fix | Cost |
| --- | --- | --- |
| The upgrade dropped 0.6.1's note of an unsent first `Update`, so a queued value with a fresh base undid a revocation. | The note stays until that value has had an outcome. The value conflicts once with any version, and is saved over an absence. | One needless conflict if nobody has written since. 0.6.1 gave the same after `Own`. |
| A replica that had just lost its disk answered with an empty record, and a repeat destroyed the next holder's key. | An erasure is sent only if the record was read whole. That removes the second rule, `HasReplica`. | After a blackout, while a voter is still down, an erasure is only recorded. It could not have completed then, but it used to hide the value. |
| Two changes of witnesses that never reached a log ended its wait early. | The layout keeps every former list, and the closure must hold at most of each. | Once most of any former list has been removed, a recovery needs `--is-off`. |
| After all of a log's clocks had leapt six minutes, the new log took over while a phone accepted the old log's key. | Each witness remembers the date of its last reservation, and the wait runs from the latest. | Witnesses that have restarted since, or that run 0.6.1, do not count. |
| Seed 76002073 of the search: after a recovery, an owner that never read the recovered log took a first version in the next log for a copy, although it came after the seal's record. | The owner gets `CaveatReverted`, unless a change about that version is waiting. It stays no alarm, since the value may have been lost and saved again. | An owner that has already acknowledged that version is told once more. |

The tests of the first two and the last two were seen to fail without their fixes. The third changes a field's type, so its new cases could not be run on the earlier code.

**Why the date is enough.** Most seats reserved the log's last head, so one of them is among the closed majority. If it has run since, it has that date. If it has restarted, it counts only once it has
reserved again, and a log's timestamps never go back. The date is not stored, so no format changes.

## Should the wait go?

Always requiring `--is-off` would delete the former lists, the dates and a file. But an operator who cannot reach a log would then have to give a false word or never recover, and phones would get replaced keys at once.
So the wait stays, and each doubt about it now ends in a request for the word. One that 0.6.1's `init` caused cannot be seen, since that kept no former list, and `docs/security.md` says so.

## Wrong guesses

We first blamed the search's rule for seed 76002073, since an honest copy has the same bytes, and began to loosen it. The same trace without its recovery raised `LieCopy`, which showed that a phone can tell by the version's position. The rule is unchanged.
The first fix then repeated a caveat that the ownership had just raised. The second looked only at the label's latest value, and missed a late first version that another had followed.

## What held

- The digest of a revived key cannot strand a phone, by reading: an acknowledgement, the device's own write or any other value ends the error. There is one record for each flagged label. It stays after the key is replaced.
- `drill recovery` had no violation, before these changes. The search finds `failed-lookup-ends-the-mark` and `restart-ends-the-mark`.
- On real processes, a replica, a phone and `status` of 0.6.1 worked with `former_witnesses`. A log of 0.6.1 with one witness was rolled node by node, and took updates after the `vouch` that `status` printed. No test does that roll.

## Left as assumptions

A recovery keeps a failed erasure's moved value if the earlier log is gone, and an erasure that began with no leader is dated by the operator's clock. In both cases no log holds the missing date. `docs/security.md` states them.

## Not tried

We only read `up`'s marks and the new `GivesUp`, and did not run 0.6.1 at a quota.
