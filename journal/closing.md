# Why closing is sound

## The problem

Contact monitoring rests on a meeting point. A contact follows the version that it saw up to a
distinguished entry, the owner inspects every distinguished entry, and one prefix root cannot show
both of them what they expect. The draft can rely on another distinguished entry always coming. A
sealed log makes no more, so up to a window of history, a week, would never reach a meeting point.

## Options

| Option | Why not |
| --- | --- |
| Keep signing empty entries for a window or more | The seal is then not the end. The signing key and the sequencers stay alive, and no phone can close until they finish. |
| Give the last entry a timestamp a window ahead | It fails `max_ahead` for that long, and a false timestamp is signed for ever. |
| Count only the last entry as distinguished | It is not on the direct path of a contact's entry, which ends at the first frontier entry to its right. Contacts would need a step that the draft lacks. |
| **Count the whole final frontier** | Chosen. It is one clause in `timeline.spansWindow`, and both algorithms run unchanged. |

We reasoned about the first three and did not build them.

## The argument

Assume that the owner and the contact hold the same final head. Each has then checked that all its
earlier views are prefixes of one log, so an entry has one prefix root for both.

1. **The new set has the shape that the draft needs.** Its arguments use two properties of
   distinguished entries: the parent of one is one too, and they stay so. The frontier is a path from the
   root, so adding it keeps the first. The log does not grow, so the second holds. No other entry
   changes: the left child of a frontier entry spans no more time than its parent.
2. **Every contact arrives.** An entry is on the frontier, or in the left subtree of an entry that is. So
   every climb ends at a distinguished entry D, having shown the contact's version v at each step.
3. **The owner is there.** It checks a full ladder in every distinguished entry after its start. Say it
   expects g to be the greatest version in D.
4. **If v > g,** or the owner expects no version, take the first step where the ladders for v and g part.
   It is greater than g and at most v. The contact saw it included in D and the owner saw it missing.
   One root cannot prove both.
5. **If v ≤ g,** the owner has been told of a value for v. If the contact saw another, the draft's own
   argument applies: the update showed v absent from the frontier before its entry, and the owner's map
   follows it up from there. That argument needs only that both climbs end at a distinguished entry,
   which step 2 gives.

So the owner hears of the contact's value, or one of them rejects a response, or one is refused and
never reports that it has closed. A log can always refuse.

## The assumption

A log could show the owner one final head and the contact a longer one. A search for `sealed` does not
rule that out. We first thought that it would, by requiring the terminal entry to be the last. But if
entry 4 seals and entry 5 follows, the frontier is 3 and 5, and the search looks just as it should. So the
final head is also recorded in the successor, where the usual monitoring holds the operator to one
value, and a client compares the two.

## A trap

An update decides what is distinguished by the draft's rule alone, and omits lookups according to what
the label was in earlier frontier entries. An owner normally forgets the history to the left of the
entry that it has verified. After a page of closing, that entry may be distinguished only by closing,
and the next update needs what was forgotten. So an owner forgets nothing while it closes. Without that
rule, the honest stories raise a false alarm.

## Evidence

`TestForgedVersionIsAlwaysCaught` tells seeded stories in which the log shows a forged version to a
contact, removes or swaps it, and then either runs on or seals. It answers each user from whichever
records suit it. With `-stories 100` it told 20,000: the contact caught 5,879 and the owner the other
14,121. When we let the contact close but kept the owner to the draft's rule, 68 of 2,000 forgeries
went unnoticed, so the test can fail and the hole is real. In 8,000 honest stories, each with three devices
and two contacts that all close at the end, there was no alarm.

Closing costs an owner one ladder for each frontier entry that was not already distinguished: eight in
our benchmark's log of 47 million. It costs a contact no byte, since its climb ended on the frontier anyway.
