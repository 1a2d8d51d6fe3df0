# A review of publishing and of a phone's expectations

A model that wrote neither part read [the argument for revisions](where-a-revision-lives.md), [the one for expectations](expected-values.md)
and their code. It then used both on clusters made with `init` and `node`, with the program copied out of the checkout.

## What it found

| Fault | Found by | Now |
| --- | --- | --- |
| A second erasure of an erased label added no version. A row that named the first erasure was still saved after the second. | Reading `put.erase` | Fixed. Each erasure leaves its own mark. |
| Erasing an absent label did not refuse its first row. | The manual, which admitted it | Fixed, once the log has been sent any row. The rest is a known issue. |
| A phone that signed up and then slept through a recovery or a retirement excused its key's copy. The key could have been revoked and put back, or published late, and the phone said nothing. | Random stories | Fixed. The copy is reported. |
| Repeating `Expect` with a later deadline raised a false alarm once another device wrote. | Reading `Meet` | Fixed. |
| A value that came in time, and was replaced in a log that the phone never read, raises the alarm. | Random stories | In the manual. The phone cannot tell it from a dropped value. |
| One row with the greatest revision makes all the label's later rows `stale`, which counts as done. | Reading `judgeRow` | In the manual. |
| With only the mover left on 0.5.0, a move freezes some labels and stalls. `status` named no cause in eight seconds. | The roll | In the manual. Upgrading the mover ends it. |

The first four were shown on real processes, and shown again to be gone after their fixes. The first two came from one step of the argument,
"an erasure adds a version", which held only for a label with a value.

## What held

| Trial | Result |
| --- | --- |
| Two HTTP publishers sent fresh, late and repeated rows for about 2,600 labels, through two moves, two re-cuts and 24 kills of random nodes and publishers. Two revisions in three left the value unchanged, and labels signed up throughout. Two runs sent about 250,000 rows. | No late row was taken, no confirmed revision was lost, and no label's versions went backwards. `fsck` passed. |
| One story crossed six logs: a move, a recovery that lost nothing, one from an old backup, and two more moves. | Revisions 0 and 2^63 − 1 survived. Erased, written and lost labels stayed in conflict, and an earlier log's `replaces` matched nothing. |
| A cluster of 0.5.0 with 20,000 labels was rolled. It then had its files merged, one replica damaged and another emptied, and was moved. | Rows were refused while a voter was old, and that voter kept up. Every late row was stale after the repairs and after the move. |
| 42 re-savings of a file, and 17 odd spellings of a row's fields | None was misread. Labels are bytes, so one with spaces or in another Unicode form is another label. |
| Operators' commands were run from `publisher/`. | Each that writes was refused by the command. The servers' lists of callers were only read. |
| About 1,270 random stories of expectations were judged by a separate rule. | None that had no recovery or retirement missed an alarm or raised a false one, among those that we read. |

## What was not tried

- Partitions, pauses and power cuts.
- A recovery during a move, or with `--stolen` or `--lost`.
- A phone killed during a call, the SDKs, and `keyferry diff`.
- Delta files on real processes, since these clusters wrote only bases. `TestPublicationsOutlastMergesInAnyOrder` covers them in the store.
