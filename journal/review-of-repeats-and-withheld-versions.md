# Review of repeats, withheld versions and the marks of publishing

A model that wrote none of them reviewed [the repeat of an erasure](repeating-an-erasure.md), [withheld versions](withheld-versions.md), [the marks on a copy](a-copy-says-why-it-is-out-of-step.md) and the changes to their tests.
The replica's two writes held. The faults were in the question before them: is this a repeat, and what was the first erasure meant for?

## What it found

| Fault | How it showed | Fix |
| --- | --- | --- |
| Silence passed for "no earlier erasure" | On real processes: erase, a next holder, `down`, the same `erase` from a folder without the record (exit 3), `up`, and the repeat that it advises. The key was gone, with exit 0. In the simulation, nodes that came back during the command lost it at once. | If no replica answers, the request is only recorded. A record that was made from a partial reading is `unsure`, and counts for nothing if an earlier erasure turns up. |
| A fast clock dated a killed or failed erasure | With the clock an hour ahead, six stories of six gave the later key up. | The record has each log's size when the command began. An incomplete erasure also stops counting once one that it equals has completed. |
| `--including-later` ignored a damaged record, and the reference of a plain erasure | Either made a job's retry a new erasure. | Both are now a refusal. |
| A repeat that kept a moved value left the conflict `written` | The kept version was the label's first in that log, so nothing was wiped there. | The write that restates the value sets `ErasedSince`, unless the label is in step. |
| A recovery kept a failed erasure's moved copy unasked, if the earlier log was silent | The author's lead. It asked only an operator who had already named the erasure. | It refuses until that log answers, the erasure is withdrawn, or the operator says `--revive`. With that log lost or retired, it keeps the value as before, and the erasure stays listed as incomplete. |

## Options

For the unread record:

| Option | Verdict |
| --- | --- |
| Refuse unless the record is whole | It blocks the erasures that a recovery's refusals ask for, which are made while the logs are dead. |
| Send the erasure, and only discount its record | The command retries for 20 s, so a cluster that is restarting takes it. |
| Discount every plain erasure but a label's first, by their times | Built first. A first erasure with a fast clock then sorts after its own repeat, and 0.6.1's second erasures were meant for everything. |
| **Record it as unsure, and send nothing if no replica answered** | Chosen. A log cannot take an erasure without its replicas, so this gives up only the 20 s of retries. |

For the clock, a margin would refuse every user who saves and then leaves at once. Trusting no clock at all would refuse every repeat after an outage. A replica's size may be stale, and a value that is
wrongly taken for later would be spared. So the size comes from the leader, in one call of at most a second.

## Argument

- `GivesUp` replaces `Explains` in a repeat. A leader's size includes every confirmed save, and nothing that is saved after its answer. A live log does not fork, so positions compare.
- A log that the record does not list was added later. Its copies are judged by their originals, and anything else in it is later.
- A repeat that spares a value still covers nothing in those logs, since its own end is consulted before its sizes.
- Discounting an erasure can only make a value count as later. That is a refusal, unless the operator has asked to spare it.
- Records of 0.6.1 have no sizes, and are judged as before. That release ignores the new fields, which we ran.

**What is left.** An erasure that began while its log had no leader is dated by the operator's clock until one completes. `docs/security.md` states that.
A recovery still goes by the clock and counts unsure records, but it asks first. If the only replica that answers has just lost its disk, and the others return during the command, a retry from a folder without the record is still sent.

## Wrong guesses

The sizes first had no effect: we had left them out of `Summary`, from which the shared record is made. Then about half of the seeds stuck with a value that could be neither given up nor spared, because `isLater` still went by the clock.

"Ask about a failed erasure whose moved values no log can date" also asked when the earlier log was lost or retired. Seed 194 of `TestRecoverySeeds` showed the price: a question that nobody can answer,
about an erasure from three recoveries before, and only after the first question had been settled. We narrowed the rule, and left the test alone.

## Tests that others changed

| Change | Finding |
| --- | --- |
| The power cuts of `TestReshardSeeds` | As strict. With a server that reports its progress backwards, the new check fails in 4 of 100 seeds, so it works but seldom sees two steps. |
| The operator of `TestRecoverySeeds` | As strict, by reading: it answers one refusal, and only after a theft with the log lost. |
| A server that cannot purge | Stricter. |
| The dropped assertion about a label that no erasure named | That rule had moved into the command, with no test of a mixed file. `erase_repeat.txtar` now has one. |
| `Withheld` in the search and the drill | As strict, by reading. Both accept exactly the versions that they accepted, and the drill still demands that someone asked for an erasure. Neither demands that a withheld version is settled. |
| The jammed replica | As strict, by reading: the same class, jams and limits. |
| The outbox's `reset_keys` | No check changed, by reading. |

## Runs

`TestErasureSeeds` now repeats erasures under every fault, a move and a seal, some after a first attempt with a fast clock. With `Explains` back in the plan, 6 of 8 seeds lose a key.
With the fixes, seeds 0 to 299 and 75000000 to 75000149 pass, as do 0 to 299 of `TestRecoverySeeds` and 0 to 39 of `TestBackupSeeds`.

On real processes, a phone of 0.6.1 took a mark and a value in one entry, and wrote on top. A label that 0.6.1 moved stayed `erased`. A repeat against replicas of 0.6.1 exited with 3 and kept the key.

100,000 labels, on four cores that the cluster shared, on a busy machine, one run each:

| Command | Seconds |
| --- | --- |
| A first erasure | 20 |
| Its repeat | 90, of which the command computes for 124 s of processor time. It verifies a search for each label in each log. |
| The repeat of an erasure that no log took | 162 |

The plan was silent all that time, and now shows that it is working. A batch call in place of the searches would remove most of the cost, and was not built.
One more repeat ended with "interrupted" after 155 s, while other tests shared its cores. It did not happen again, and we did not find the cause.

**Not tried:** a kill aimed between the replica's two writes, which only the seeds' power cuts reach; a repeat after a retirement or a cancelled fill, beyond the existing tests; `Withheld` across a recovery,
where reading shows that the abandoned log leaves the phone's state and is never asked again; a second run of a recovery from a theft that learns of an erasure; and the outbox example.
