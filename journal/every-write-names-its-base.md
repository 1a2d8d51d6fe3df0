# Every write names its base

## The problem

`Update(label, value)` chose its own base: the last version that `Own`, a save or a conflict had returned. An app that
died before `Update` had stored its call, and then called `Own` and repeated the call from its queue, wrote over whatever
`Own` had shown. If that was a revocation, the revoked key came back. `TestAnUpdateThatDiedBeforeItsFirstSaveRevivesNoKey`
showed it. The device cannot tell that app from one which derives a new value from `Own`'s answer, since both have the
same state and make the same calls. Earlier rounds narrowed the window three times: a stored note of each begun call, a
record for labels that the device did not yet own, and a Bloom filter of labels that it had seen absent.

## Options

| Option | Verdict |
| --- | --- |
| Keep `Update`, and tell apps with a queue to use `Replace` | That was 0.6.1. The shorter call was the unsafe one. |
| Let `Update` follow only the device's own versions | A retry loop that calls `Update` after a conflict would break at run time, and a repeat could still go over the device's own revocation. |
| **Remove `Update`** | Chosen. It breaks at compile time in Go, TypeScript, Kotlin and Swift, and with a `TypeError` in JavaScript. |

## The argument

A write is sent only for the slot after the latest version, and only if nothing but a copy follows its base. The base is
now an argument, so no call, crash or restart can move it. A repeat with the stored base therefore conflicts with any later
version, whether or not the device ever heard of the first call. A repeat with a later base is the app's own new update,
but if the first call may have sent the value, the stored attempt still makes it conflict once. None of `Replace`'s rules
changed: the edit only removed the branches that `Replace` never took.

## What went

`begun.go`, `unowned.go` and `sighted.go`; the fields `Base`, `told`, `Warned` and `warned`; one synced save at the start of
each write; and a write to storage for each absent label that a lookup met for the first time.

## Stored states

The format stays the same, with two unused places in an account's record.

- A value that `Update` had sent keeps its attempt, so its repeat is still saved once, or conflicts.
- A note of a call that had sent nothing becomes an attempt. The upgraded app has no base for that value and must take one
  from `Own`, which is the very story of the bug. The attempt makes that call conflict if any version has followed the note's base.
- A note for a label that the device did not own is dropped, with the filter. Keeping it would mean owning the label, and a
  label with a wrong token cannot be monitored. That value never left the phone. The changelog tells such an app to derive it again.

`TestAnUpdateInFlightOutlastsTheRemovalOfUpdate` opens states that 0.6.1 exported in each of these cases.

## What it costs

- A device with no stored answer needs one more round trip before its first write: three, where `Update` took two.
- `Replace` is stricter than `Update` was once a log is gone. After a recovery it conflicts once even with a plain copy of its
  base. So does an absence from a log that retired unread.
- It also conflicts with the device's own version, so two tasks that write one label must now handle a conflict.
- `keyferry update` keeps its base in a file until the call has an outcome, and that file holds the label's previous value.
  `Replace` reports success for a repeat whose value was saved and then replaced. The command has always exited with 1
  there, so it compares that answer with `Own`'s.

## The tests

My first step for tests was `Own` and then `Replace`. I dropped it for two reasons. `Own` reads every version, so simulated
phones would no longer have written ahead of their monitoring, and would hardly ever have conflicted. And it waits 5 s for a
log where an update waits 15 s. Taking the first base from `Lookup`, which waits 750 ms, failed three of the first 137
simulated tests, each just after a restart. So `apptest.Save` starts from the label's absence and takes the conflict's
winner, and the simulator's phones keep their bases. The fleet's phones use `Save`, which adds one search to each update of an
existing label. That is 0.5% more searches at 1,000 updates and 200,000 lookups a second, by arithmetic and not by measurement.

The client's tests have an app that keeps one base for each label and no outbox, which is the careless case.

| Check | Change |
| --- | --- |
| The walk of every interleaving | A call is given the app's last answer, the one stored beside the value, or a contact's. With only those, the planted bug `older-answer-is-a-repeat` went unseen, since only an `Update` had shown it within three calls. So a repeat may now also be given the label's oldest answer. |
| The search for dishonest logs | Every write that has a base is held to it, and the rule against writing over an untold version stays. Any repeat may now be told that its first call saved the value, which only `Replace` could be before. |
| Planted bugs | `base-moves-with-the-last-save`, `restart-forgets-conflict` and `recovery-forgets-conflict` edited the implicit base. `own-version-is-no-conflict`, `base-is-ignored` and `recovery-renumbers-no-base` edit the explicit one. `update-ignores-its-own-loss` went unseen by itself, since `Replace` has a second guard that `Update` lacked, so it now removes both. |

Two of my own mistakes in these tests reached the main branch. The search's app took any first conflict's winner for its base, even
once `Monitor` had shown it the label, so about one seed in 150 failed: the 300 usual seeds had all passed. And a simulated phone's
first lookup could come before an import was visible, which made it report that import as a change. Neither was a fault of the client.

Outside cases that call `Update` no longer compile. [`cases/replace_update.py`](cases/replace_update.py) rewrites a copy of them.
Every rewritten Go program compiles. A case that reads a flagged value must also take it from `RevertedError`, or pass
`--allow-reverted`, which the script does not do.
