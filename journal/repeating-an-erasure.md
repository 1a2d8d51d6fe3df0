# Repeating an erasure

## The problem

The manual called `erase` safe to repeat, and its exit code 3 tells the operator to repeat it. But an erased name can be taken again, and
a repeat then destroyed the new holder's key and exited with 0. It takes four commands on a trial cluster: `update`, `erase`, `update`, `erase`.

Release 0.6.1 already asked before destroying a later value, but only if a recovery had missed the first erasure. That special case took four
versions to get right (see `bugs/a-late-erasure-leaked-or-lost.md`), and its plain form still had a race: it looked first, and then erased without a condition.

Two smaller faults were in the same command. It checked its folder only after it had destroyed the values, and so failed with the damage done.
And `--sparing-later` destroyed values without adding a mark of erasure, which kept phones from ever demanding one (see `withheld-versions.md`).

## The rule

**A repeat destroys only what an earlier erasure was meant for.** An erasure of a label is a repeat if the record of erasures already names that label.
It does not matter whether the earlier one completed, failed, was killed, was withdrawn or was missed by a recovery.

So there is now one path. `Recovery.PlanRepeat` reads each label's current value, and gives it up only if the record covers it, by the rule that a recovery uses.
The request lists the openings of the values that it gives up, and the replica keeps any other last value, in the same compare-and-set as the write.
`--sparing-later` no longer selects a mechanism. It only says that the operator expects a value to be kept, so the command does not refuse.

## The options

None of these was built but the last. They were judged by reading.

| Option | Verdict |
| --- | --- |
| A repeat silently spares a later value, and exits with 0 | The second holder's own request for erasure would succeed and erase nothing. The command cannot tell the two apart, so it must refuse. |
| Ask only the log: a label with a mark before its value is a repeat | A move or a retirement hides the mark, and an erasure that failed left none. |
| Keep `--including-later` unconditional | A script that always passes it, and retries on exit code 3, has the bug again. |
| `--after ID` names the previous erasure | It is a true compare-and-set, but a deletion job must then parse a refusal, and a job that does so automatically has the bug again. |
| A new `--reference` alone makes a new erasure | A script that puts the date there destroys a key by default. |
| **`--including-later` makes a new erasure, and its `--reference` is its idempotency key** | Chosen. A job passes both, with the number of the user's request, and may retry for ever. No flag is added. |

## Keeping a value: one write or two

The design that we started from had one write, which destroys everything and adds the mark and the kept value. Commit d2fbf63b had built that, and it was undone.
Reading `recovery/spared.go` showed a further fault. That write also destroys the version in which the kept value was saved. A recovery whose end lies before the write,
from a copy that has applied it, then finds the current value gone, with no erasure to account for it. That is the usual shape of a recovery from a theft.

So the replica makes two writes. The first adds the mark and the kept value in one entry, and destroys nothing. The second destroys the versions below the one in which the value was saved.

## Argument

- **No later value is destroyed.** In each log from the label's home on, a last value goes only if its opening is listed. The plan lists only values that it has read and found covered. A mover keeps
  an opening, and a save draws a new one. A stale read can only list less. The logs before the home hold no current value, or else the plan spares from the value's origin on.
- **No kept value passes for erased.** The replica answers `Present` if it kept one. Without `--sparing-later` the command then exits with 1 and names the label.
- **No covered value stays.** Every version below the kept one is destroyed before the replica answers. A label that keeps nothing gets the plain erasure.
- **No head shows a kept label as erased,** since the mark and the value are in one entry. No phone meets a destroyed value of that log before its mark, since the mark comes first.
- **A crash between the writes loses nothing.** The rule reads only the label's versions. A last value whose entry also has a mark is a restatement, so a repeat goes on with the second write and adds nothing.
- **The record is as before.** The kept value's first version stays, so the record still ends just before it. `savedAt` finds that version for a sealed log.
- **No flag is lost.** The restated value could pass for a new save. But the plan spares no value that a recovery has copied, and only those are flagged.
- **A roll.** The intent has a new number, so a replica of 0.6.1 refuses a repeat and destroys nothing. Both writes are of kinds that 0.6.1 applies.

What it assumes: for an erasure that no log took, "meant for" goes by the operator's clock, as it does in a recovery. If that clock is ahead, a value that is saved within the error counts as covered.

A [review](review-of-repeats-and-withheld-versions.md) later narrowed that assumption, and found three more ways to lose a key.

## What went wrong on the way

The first build failed on every second `--sparing-later`. A log answers "which entry added this version" only for the first version of an entry, and the restated value is a second.
`readLastValue` had always had that fault for an update of several values. It now steps back to the entry's first version.

## Costs

- A first erasure makes no further call. A repeat makes one search in each log for each label, and two more calls if the label has a value, 16 at a time. We did not time a large repeat.
- A repeat needs the logs to answer. While one is down it exits with 3 and records nothing, unless it is made a new erasure. A repeat is also refused until a roll has ended.
- An unreadable file in `erasures/` now stops a plain `erase`, since it may hide the first erasure.
- A kept value adds two versions, and the owner's devices are told of both. If the label has had several values since its erasure, only the last is kept.

## The folder

`erase` now checks its folder against the nodes before it records or destroys anything, by the rule for steps that must work in a disaster. It checks again at the end, when every server has just answered.

## A recovery's advice

Seed 63000748 of `TestRecoverySeeds` met a refusal that called a complete erasure incomplete, and advised erasing again. The erasure was only suspect, after a run with `--stolen`, and the value was a live key.
The refusal stays, since a thief can write "complete" into a record. It now says of each erasure which case it is, puts `--revive` first, and advises an erasure only on the account service's word.
Following the old advice would now be refused too, since that erasure is a repeat.

## Tests

`erase_repeat.txtar` runs the commands. `TestARepeatedErasureDestroysOnlyWhatTheFirstWasMeantFor` crosses eight fates of the first erasure with the orders of a save, a move and a seal, before and during the repeat, and searches the disks.
`TestAFolderThatMissedAChangeTakesNoLastingStep` now requires the value to survive. `TestARecoveryDoesNotCallACompleteErasureIncomplete` has the message.
With a replica that keeps nothing, each of the nine stories that we ran with a save fails. The fresh seeds 74000000 to 74000149 of `TestErasureSeeds` and `TestRecoverySeeds` pass, but their operators plan no repeat, so they show only that first erasures are as before.
