# Review of borrowed ladders, and of a changed rule of the search

A model that wrote neither change reviewed both, at d27d5393. **It found no wrong answer, and no server or client changed.**
It found four guards that no test of the feature held, which now have tests, and two costs in faults, which are not mended.

## Borrowed ladders

A replica of a lookup cell [answers a popular label that it does not hold](hot-ranges-in-lookup-cells.md) (bd27fa7e, 8fcca8a4, 328e7108). Borrowing caused [the last wrong answer](what-a-share-leaves-out.md), so we looked for its like.

| Suspicion | Why it does not happen |
| --- | --- |
| The borrower's epoch lacks the label's writes, so the label seems to have stayed. | `MayWrite` says yes for any partition outside the epoch's range. |
| Its lease does not cover the label. | A lease covers ranks, in every partition alike. `Decide` is never told what the server holds. |
| A tombstone races a loan. | A loan is of one named size, which has one record. A recheck borrows again at its own size. |
| A loan outlives an erasure. | A loan's key has the borrower's latest head, and the lender must have that too. So a request that arrives after the erasure's head can join no earlier loan. `Forget` only frees the memory. |
| A late borrower gets a value from a sealed log, whose erasures have no head. | The lender refuses it, and the search is passed on. |
| A token sees more. | The grant, the token's key, the commitment, the ticket and `Screen` are checked by the code that checks a holder's answer. |
| The proof needs a version that the ladder lacks, and reads zeros. | A search for the greatest version reads only that version's ladder. Every other question is passed on. |
| A wrong ladder makes a phone accuse the log. | The lender reports damage that its read met. The prover also refuses a count or position that disagrees with the tree. It does not check commitments or the value, so a lender's bug there would reach the phone, as it would from a holder. |
| The borrower or lender is resharded. | A lender refuses a partition that it no longer holds. A borrower that gains the partition still has the right record. |

### The tests, with each guard removed

Each of the author's four tests fails for the behaviour that it names. But none of the four holds a guard of P3, and the erasure in the third is over before the test asks.

| Fault | The author's four | Other tests that fail |
| --- | --- | --- |
| Nothing is borrowed | Three fail | |
| Loans are not shared | The second fails | |
| A failed loan is not passed on | The fourth fails | |
| A rung has a wrong commitment | The first fails | |
| One loan is used at every size | The first and third fail | |
| A sealed log lends a value | Pass | `TestASealedLogLendsOnlyTombstones` |
| `MayWrite` ignores the range | Pass | New: `TestBorrowedLadderSeeds` |
| `HasLeft` always says yes, or always no | Pass | New: the same |
| A loan ignores the borrower's latest head | Pass | New: `TestNoLadderShowsAValueOnceItsBorrowerHasConfirmedTheErasure` |
| A search for a version is borrowed for | Pass | New: `TestARepeatedSearchOfAnyKindGetsTheHoldersAnswer` |
| `Forget` is not called, or a sealed log's replica asks for loans | Pass | None of these. Neither changes an answer. |

Our first erasure test passed without its guard, because it trusted the size that `erase` reports. That can be a head after the erasure's own.
`TestBorrowedLadderSeeds` passed seeds 0 to 299 and 109000100 to 109000139. The two that we counted had about 4,000 loans each.

### Real processes

[`cases/borrowed-ladders.patch`](cases/borrowed-ladders.patch) goes on top of [the outside checker](promises-of-0.7.0.md). Its phones ask every replica of the lookup cells twice for labels that are moving, changing or being erased, and some hold an earlier head.
The rig counts loans, and has replicas borrow for every lookup half of the time. Each run was `life` with `-lookup-cells` and `-hunters`.

| Seed | Run | Calls | Proofs begun from a loan | Result |
| --- | --- | ---: | ---: | --- |
| 109000002 | Feeds up to 0.3 s late, stripes, edges, four reshardings, kills, cuts and the seal | 74,849 | 9,635 | Clean |
| 109000003 | Three freezes with stopped clocks, beside a move | 98,541 | 26,805 | Clean |
| 109000004 | Two freezes of borrowers | 72,660 | 16,221 | Clean |
| 109000005 | The product's own build, with edges, rotting files, full disks, a storm and the seal | 119,890 | Not counted | Clean |
| 109000001 | Control: the range is ignored | 42,628 | 11,687 | 587 old values |
| 109000006 | Control: a borrowed tombstone is ignored | 38,283 | 9,808 | 767 old values |

The clean runs had 136 confirmed erasures, and 2,049 requests that a token did not allow, which all failed. Erasures had no control on real processes, so that guard rests on the simulated test.
We did not try a roll from 0.6.1 or a reseed with loans, nor check that the edges spread a label in these runs.

### Two costs in faults

In a simulation, one replica that did not hold a label was asked for it about 1,550 times in 31 s, with no edge and no retries. The fault began after a second.

| Fault | Passing lookups on | Borrowing |
| --- | --- | --- |
| None, or one lender is paused or late, or both are dead | p99 of 14 ms at most | p99 of 10 ms at most |
| Both lenders are paused | p99 of 0.40 s | p99 of 1.48 s, and 35 took over a second |
| Both lenders' feeds are 0.9 s late | p99 of 6 ms | p99 of 0.92 s |
| The borrower's feed is stuck | No refusal | 894 refusals as `behind` |

A lookup waits out three attempts at a loan before it is passed on. Hedging the loan with the search itself should mend that.
A borrower that falls behind acts as a holder does: it answers at its old head for as long as its lease allows, and then refuses. Before, it passed such lookups on. It could do so again when it would refuse.

## The rule for a lost rewrite

efe05286 lets one phone be given `CaveatUnread` for a recovery's copy of [its own earlier write](bugs/a-lost-rewrite-passed-for-a-false-alarm.md). **The argument is right.**
In both histories the phone has an unanswered write, a lookup of those bytes, and a copy with another opening. The caveat is owed in the second, so no rule may forbid it in the first.

The excuse is read only where an honest operator's phone is given that caveat, so the search for unnoticed lies is unchanged. It covers one phone, and version 0 with the copy's opening.
It is a little wider than the argument: it does not ask that the lost write was that phone's, and it lasts through later copies of that version.

So we counted what it hides. We played 766 fresh honest traces with a recovery from a backup (seeds 109001000 to 109001799), and 797 random edits of the two traces that had failed.

| Fault in `beginsWithNews` | Fresh traces that catch it | Only by the old rule | Edited traces that catch it | Only by the old rule |
| --- | ---: | ---: | ---: | ---: |
| None | 0 | 0 | 0 | 396 |
| An unchanged value is news | 43 | 0 | 75 | 434 |
| A revived copy is news | 4 | 0 | 62 | 398 |
| The device's own version is news | 0 | 0 | 0 | 396 |

The excuse arose in 2 of the fresh traces and 490 of the edited ones. Within those it hides the first fault 38 more times and the second twice, but many other traces show both. So the search is as strict in practice.

No test of the package `client` fails with the third fault, under the new rule, and the old rule gained nothing on it in these traces. Either that condition is redundant, or it lacks a test. We did not find out which.

Seven edited traces accused an "honest" log or reported a change. Our edits had made that log name its successor twice, so the phones were right.
