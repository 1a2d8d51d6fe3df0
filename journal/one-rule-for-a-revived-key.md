# One rule for a revived key

## The problem

`Answer.Reverted` had three open bugs in 0.5.0, after many patches. The client tried to give the warning exactly once.
It ended its doubt about a label when some call had *returned* the flag, and stored that with the next call. That is a
guess about the app. A `Monitor` in the background, whose report nobody shows, counted as having told it, and an edit of
the revived key then came with no flag. Each patch refined the guess: `Flagged`, `EndDoubts`, `Supersede`, `LeftInDoubt`,
`Wrote`, `WroteLatest`, `Outlast` and `SentAfter`. All are gone.

## The rule

A notice marks every label that the device knows, in the save that adopts it (`state.Mark`). The mark holds the digest of
the last value that the device verified.

| Event | Effect |
| --- | --- |
| Every head of the device leads to the notice's ends, and the notice is not `Diverged` | Every label counts as compared. |
| The copy, or the current value, is the last one verified | The label counts as compared. |
| Any other current value is seen | It gets a `CaveatReverted`, and the label counts as compared, in one save. |
| The device is about to send a value | The mark trusts that digest, in the save of the intent. |
| The label is compared, and none of its caveats is unacknowledged | The mark ends. |

`monitor.Reverted` is the one function that reads it: a value is flagged if the mark does not trust it, or if its own
caveat is waiting.

## Why it is safe

Suppose that the device verified a value, and a recovery took it back.

1. The mark is stored with the notice, before any answer from the new log.
2. Only `setMark` deletes a mark, and only if it is compared and no caveat waits.
3. A label counts as compared after a proof that nothing was lost, or that the value is back, or in the same hold of the
   lock that raises a caveat. A save never splits one hold.
4. Only `Acknowledge` removes a caveat, and only up to the serial of a report that held it.

So each answer until that acknowledgement is flagged, whichever calls failed, died or ran beside it. The exceptions are
the value that the device had verified and values that it chose itself after the notice, and neither can be one that has
been flagged.

A report from before a second notice cannot end the new mark. That mark is uncompared until it has raised a caveat of
its own, with a later serial, even for the same bytes. So marks need no notice number.

## Options

| Option | Result |
| --- | --- |
| A mark holds its notice's number and the flagged digests | Not built. The caveats' serials and values already hold both. |
| `Update` conflicts for as long as the mark stands | Not built. The manual promises that an `Update` after a conflict writes over the winner, so a released app would loop until its next `Monitor`. It would not be enough either: a base from before the recovery must conflict *after* the acknowledgement too. That rule stays. |
| A successful `Replace` ends the mark | Not built. An app that adds one key to whatever it reads would end its own warning. |
| Any flagged copy makes a repeat conflict | Built, and dropped. It needs no `Mark.Met`, but three tests failed: a repeat whose value the recovery had kept no longer succeeded, which the manual promises. |
| Work out "this device's own write" from the state of its updates | That was `Wrote`, and it lost track when a log retired. A stored digest does not. |
| Store the erased value's digest that `Own` had returned | Fixes one seed. Instead, a version whose bytes the device has not kept now matches no copy, which covers the class. |

Comparing digests is enough here, with no openings. A copy with the bytes that the device last verified revives nothing
that the device knew to be revoked.

## The price

Another device's honest repair is flagged, and gets a caveat, until the app acknowledges. An app that never calls
`Monitor` keeps the flag for good. The example messenger now shows and acknowledges the report before it repairs an
account, or two devices would drop each other's keys in turn.

## Stored states

Format 7 appends the trusted digests to the old record, which held only the last digest. An old record is an uncompared
mark, and an old caveat still flags its value, so nothing is migrated. Four states that 0.5.0 wrote are in `testdata`.

## What the search found

The search for dishonest logs lost two excuses. A lookup that had given the flag no longer ends the duty to give it, and
nor does a new value. With those gone, 3,000 fresh seeds found two traces of one hole in the first version: a contact's
first `Update` wrote over the revived value without judging it, its own value was trusted, and the mark ended with no
caveat (seeds 9002294 and 9004223). A device now compares the latest value before it trusts its own.

The second of those seeds also showed a gap in the search. It let a device's own repair go unflagged, provided that the
caveat followed, but only until the next recovery. That exception now lasts through a recovery that keeps the repair.
