# The leads about phones

Each was read from the code or seen once, by a tester or a reviewer. All were models.

## Ruled out

| Lead | Evidence |
| --- | --- |
| An erasure hid one `LieUnpublished`. | `TestAnErasureHidesNoLateValue` passes on 0.6.0 too. So did 64 further histories, on both releases, in which another value was current at the deadline and was erased before the expected one came. What the tester saw may have been [a quiet log](a-late-value-could-escape-its-alarm.md). |
| A restart loses the time of a version that is held back, and so one proof that a value was late. | That time is not stored. But we crashed the 64 stories of `TestALateValueIsAnAlarmWhereverItsEntryFalls` at each of their first three saves, and all 192 raised the alarm. 0.6.0 missed 84. |
| With a silent log, a burst of 1,000 lookups in JavaScript takes over a minute to begin. | It does: in Node the last was refused after 86 s. That is the cost of [taking turns](a-burst-of-lookups-was-all-refused.md), which the manual states. With a signal of 2 s all ended in 2.4 s, and one `sync` of those labels took 5.1 s. |
| The new wait for an archive's index makes `CaveatUnproven` likelier. | By reading, that caveat comes from the proof of a head after a recovery, which has its own limit and reads no index. |

## Bugs

| Lead | Entry |
| --- | --- |
| A label that is erased after a recovery is `Reverted`. | [For contacts, and then for owners](an-unreadable-copy-flagged-an-honest-key.md) |
| Two phones got `CaveatUnproven` after a recovery that lost nothing. | [Its entry](a-slow-archive-left-a-false-caveat.md) |
| Another directory's notice hides `Reverted`. | [Its entry](another-directorys-notice-was-believed.md) |
| In JavaScript a failed load looks like damage. | [Its entry](the-wrappers-misdescribed-failures.md) |
| The Kotlin example acknowledges before it syncs, and then syncs no folder. | [Its entry](the-examples-trusted-their-files.md) |
| Clients that share a pipeline end each other's requests. | [Its entry](clients-ended-each-others-requests.md) |
| A middle page of closing can hide the tombstone. | [Its entry](a-false-erasure-blinded-an-owner.md) |
| A script that retries `keyferry update` undoes a revocation. | [Its entry](the-update-command-wrote-over-a-races-winner.md) |

## Other places that we checked

Every `http.Transport` that the product's own code builds dials through package `dial`, except in a browser. The load generators' do not.
A call still waits in full for the archive when it cannot be answered without it: for the proof of its head, and for a retired log's seal.
