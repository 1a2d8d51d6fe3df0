# Promises that became narrower

The tools' tester, a model, compared the manual at ab689a6d with a list of what 0.6.0 promised. It only searched the extensions, the figures and the SDKs' pages. We added the later changes, and mended the contradictions that it found.

## A bug stays

| Promise | What is left out | What was tried |
| --- | --- | --- |
| A repeated update is safe. | An app that dies before `Update` has stored its call | The client cannot know of a call that it never stored. `Replace` is safe. |
| A limited token reveals nothing of other labels. | Some guesses, unless it has the scope `tickets` | Wrong guesses are charged. Phones of 0.6.0 send no ticket. |
| A pause causes no wrong answer. | A frozen server whose clocks both stood still | One defence was built, measured and rejected. |
| Updates resume if some sequencer could lead. | Some patterns of cuts among five | [Three changes](bugs/the-fit-sequencer-was-out-of-the-leaders-reach.md) closed the rest. |
| One wrong clock, or a minority, moves no log's time. | A leader whose two clocks go wrong together, in two cases | One such case is mended. These had no attempt. |
| No backup deletes the last copy. | A proxy's late repeat while a full bucket is freed, and a thief's erasures | Our own repeats are safe. The thief's case is only argued. |
| An erased value does not come back by publishing. | In the outbox example, one kind of edit before a restore is checked | Holding such edits also held revocations. |
| A late expected key raises an alarm. | A log that retired unread | Argued: the archive cannot show when the key came. |

## The price of a fix

- Cancelling a recovery is final. A recovery from a backup always puts published rows in conflict, and `import` skips such labels.
- After a cancellation, a missed erasure is repeated only with `--including-later`, even if nobody has saved since.
- More backups fail, where they used to succeed over damage. A bucket that has ever had versions is refused.
- An overruled revision wins again if its row comes again. An empty dump fails. `--replacing` needs `dumped_at` in each row, and resolves no `erased` conflict. It trusts the source's clock not to be ahead of the publisher's.
- After its database is restored, the outbox example holds even wholly new keys for an account that lost a change, until the operator releases them.
- A node joins only once most sequencers reach it. The registrar honours no token until a running log has named the keys.
- A serving cluster of 0.5.0 must roll to 0.6.0 first.
- These need a further word: `erase` of an absent label, `init` while no node runs, `up` in a copied folder, and `recover` before a known head or after a vouch.
- A log's hung disk is isolated only from Linux 5.14, and at a cost to every search.

## The words were too wide

The behaviour is that of 0.6.0 or better, and no fix was tried.

- An update waits while its own label moves, so a move is not free of all downtime.
- A recovery never hides the loss of what a phone has verified. It can hide others.
- Erased values stay erased unless the operator waives a refusal.
- A roll pauses no log only with three witnesses. A lookup server stays up on a full disk.
- An edge sends an update again if the server refused its token.
