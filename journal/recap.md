# Recaps: learning of a version without proving where it was added

## The problem

A sleeper missed four versions on average, and showing them was most of [the wave's](wave.md) cost. For each,
the draft proves the label in the frontier just before its entry, and then in the entry's ancestors up to a
distinguished one. Those are about 20 entries that no other phone wants. Yet the owner goes on to check every
distinguished entry anyway, and we estimated that three in four missed versions are alone in their window.

## The rule

If a version was added by itself, and is still the greatest in the next distinguished entry D, the log names D
and proves nothing. Owner monitoring then has to find that version, with that commitment, as the greatest in D.
[The manual](../docs/specification.md#recaps) has the steps.

The proofs that we drop are there so that no contact can be shown a value that the owner never sees.

- **A forged value for this version.** A contact follows it up to the next distinguished entry. If that is
  before D, the owner has seen the version missing there. If it is D, the owner has seen another commitment. The
  contact drops it early only for a later version, and the owner has seen that D holds none.
- **A forged value for the version before, in the same window.** The draft catches that in the previous tree,
  which we skip. But a recapped version does not enter the owner's map, so the one before is followed through
  all its ancestors instead of stopping where the two paths meet. Any search for it passes along that path, and
  meets the true commitment there.

The second point came out of reviewing the first draft, whose comment spoke only of the first. The code was
right, by what was then an accident. `TestRecapLeavesThePreviousVersionToBeFollowedAllTheWay` now plays that attack
(adf517b). The log forges the version before in one ancestor, covers it with a later version, and puts the true value back.
An owner that drops that version on a recap misses the forgery in all four ancestors, though the stories below still
pass. One that stops an ancestor early misses it in the last.

## The design that we rejected

Why not prove every missed version only in the distinguished entries? A busy account would then cost little more than
a quiet one. It is unsound. A contact that has seen a forged version, and then a later one, stops following the first
when their paths meet. The log can then swap the value before any distinguished entry holds it. Contacts could
be told never to drop a version, but any client of the draft does.

`TestForgedValueCannotBeLaunderedByALaterVersion` plays this. Its first two drafts caught neither of the two
faults that we planted. It needed entries with no time between them after the swap, so that none of those is
distinguished. It is still a narrow target:

| Planted fault | Stories that catch it, of 200 |
| --- | ---: |
| Never check the previous tree | 8 |
| Allow the short form for several versions at once | 1 |

`TestForgedVersionIsAlwaysCaught -stories 20` tells 4,000 forgeries to an owner that uses recaps. Contacts
caught 1,204 and owners 2,796, exactly as with updates.

## What it saved

4,000 sleepers over a million accounts and 47.3 million heads, on a cell of four. Each column is three runs on a
shared machine. The second also has reserved labels answered by any replica (7fddee1).

| | c9b4638 | With recaps (abc38dd) |
| --- | ---: | ---: |
| The old log's servers, ms a sleeper | 52.1 to 53.7 | 24.5 to 28.6 |
| Mean, kB | 295 to 303 | 235 to 238 |
| 99th percentile, kB | 1,475 | 598 |
| Over 500 kB | 237 to 245 | 53 or 54 |
| The busiest, MB | 102 | 101 |

So it does nothing for an account with many versions in each window.

## Mistakes in the first version

**Updates used it too.** A recapped version is a claim, and a device does not write on top of claims. So an update
after another device's needed a round of monitoring, which is the first thing that a busy replica refuses.
Now a recap is asked for only where monitoring follows anyway.

**That fix had a trap.** A closing recap can name an entry that only closing distinguishes. A plain update then
omits lookups by where it believes the last version to be, and the two sides disagree. So once closing has begun
to recap, it must go on. `TestUpdateTakesOverFromAnInterruptedClosing` fails without that rule.

**It was not shed.** Nor was anything else that a sleeper sends: see [the wave](wave.md#lookups-during-a-wave).

## What it costs

An owner no longer learns when a version was added, only by when. And a client that uses recaps cannot
monitor a log whose replicas are at 0.1.0. We did not add a fallback: the replicas must be upgraded first.
