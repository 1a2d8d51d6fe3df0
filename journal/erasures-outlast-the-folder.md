# Erasures outlast the operator's folder

## The problem

A backup can be older than an erasure. Release 0.5.0 recorded each erasure only in the folder of the operator who made it, its
*trail*. A recovery without that folder served the value again, with no refusal. The README said that this needed a seal. It did
not: a backup, a colleague's erasure and a recovery were enough. Since a trail could always turn up late, two files and seven
of the manual's 17 refusals existed to cope with trails, and they had been patched many times.

Three smaller limits had the same remedy or the same code. A recovery lost the last confirmed epoch after a power cut, an abandoned
log went on taking updates and imports, and a thief's sign-up had no flag.

## Options

None of the losers was built, so these are arguments and not measurements.

| Option | Verdict |
| --- | --- |
| Put each epoch's erased labels in its reservation | It gives nothing to a log with no witness, or one that does not reserve yet. A stolen sequencer could list any label, references are lost, and it lies on every head's path. |
| Record the commitments that were destroyed | They do not match on the other branch of a fork, a log that never answered gives none, and old trails need the rule of times anyway. |
| Keep the trail's own entries on the witnesses alone | A deployment with no witness gains nothing, and an only witness has nobody to refill from. |
| Keep them on every replica and witness, and still in the folder | **Chosen.** |

## The design

The records form a set that only grows, and copies merge by union. Each is encrypted with AES-GCM under a key from the operator's
`config/`, so a node cannot read, forge or redate one. Every replica and witness is a *keeper*, and copies from one peer every four seconds.

- A record is **confirmed** once every replica and most witnesses of each log have held it at one moment. `erase` exits with 0 only then.
- A keeper is **refilled** once it has, since its start, copied from keepers that were whole. That is never stored, since no node can tell that its disk was restored.
- Keepers are **whole** if they include a refilled replica, or most of one log's witnesses, refilled. After a blackout nobody is refilled, and it takes every voter of every log, each serving.

`recover` takes the union of its folder, the copies and every keeper that answers. It needs `--without-witnesses` if those are not
whole, if most witnesses of an abandoned log are silent, or if every copy is from 0.5.0.

Applying a late trail is gone, with the conditional erasure that it sent. Noticing one stays: each fill notes which erasures it had, and
any other holds up the notice and later moves until its labels are erased again, or it is withdrawn.

## Why it is safe

**Whole keepers have every confirmed record.** Let T be the moment at which the record was held. `Confirm` finds one by giving the record
twice and counting only keepers that did not restart in between. A replica's process that ran at T has the record. Any majority of a log's
witnesses includes one that was counted, or a later process of it. A process that started after T is refilled only from whole keepers, and so has
the record by induction. In the base case some voter has kept its disk, since a running log that was restored whole does not serve.

**No deployment knows less than its trail did.** The folder is always in the union, and the rule for what an entry covers is unchanged.

**No value is destroyed on a stranger's word.** Only an operator's key makes a record. A failed erasure is applied only if the operator names it.
After `--stolen` the same holds for each record that the folder lacks, in that recovery and in every later one.

**Closing.** The log is closed at its witnesses after every check and before the first write. `--cancel` opens it only if the target says that it has no notice.
Publishing closes it for good, which outranks a cancellation that races with it. An import waits while a later log is silent.

**The last epoch.** A copy's synced epoch is taken only if it gives a root that a witness, a notice or `--head` names. A witness reserves only what the cells have voted on.

**A thief's sign-ups.** The target lists its labels, and each that the trusted head lacks is flagged. That only adds flags.

## What the review found

One model wrote the change, and a second reviewed it before it landed. The fixes below are the reviewer's, and have had no review of their own. Each has a test.

| Finding | Found by | Fix |
| --- | --- | --- |
| After `--cancel` the old log saved updates, and a repeated `recover` published the old fill over them. The first test even did so. | Reading | A log that is open at its witnesses needs its latest copies, or `--head`. |
| A thief's withdrawal stayed in the set, and revived a value in a second recovery that declared no theft. | Reading | A withdrawal from another folder only makes the recovery ask. |
| A thief's record with a late date destroyed values in a later recovery. | The author's doubts | The first recovery records its suspects. |
| A replica that answered, was emptied and refilled from a slower peer claimed a record that it lacked. | Both, by reading | `Confirm` gives the record twice. |
| A recovery closed the witnesses of sealed logs that went on serving. | Reading | It closes only the abandoned logs. |
| A stray file or a lost key in the trail stopped listings and every move. | Reading | A listing needs no key. |
| A trail in a subfolder lost its withdrawals and its notes of fills. | Seed 8100156 | They are read. |
| A lost fill, or one that had copied nothing, held up a notice, and the way on destroyed later values. A deleted test had covered the first. | Seeds 8100187, 8200438 | Neither counts. |

Seeds 8100129 and 8200822 met right refusals that the simulated operator did not know how to answer. It now brings the lost trail, and withdraws or repeats the erasure, as the manual says.
Our wrong guess was that all these seeds were such gaps in the test. Three of the five were the product's.

## The independent check

Both excuses in `check/recovery.go` stay. The drill recovers from a cell that stopped before its log did, so versions are rightly lost (`dropLost`). And nobody can see a version
that an update in doubt made in the abandoned log, though its repeat is given the copy (`inferRepeated`). Witnesses change neither. This is by reading.

## Costs, and what is left

- `erase` needs most witnesses of each log. A witness that drops packets delays it by about ten seconds. In a roll from 0.5.0 the new command erases, and then exits with 3.
- A late erasure must be repeated with its labels, which also destroys what was saved since. Release 0.5.0 found them in the copies.
- If a fill's note is lost with every keeper and folder, a later recovery names each earlier erasure as lacking.
- A node that joins while a record is being confirmed can call itself refilled some seconds before it has that record. A value comes back only if every other keeper and the folder are lost in those seconds.
- An operator who goes on using the 0.5.0 command still records only in the folder, and nothing notices.
- A log that does not reserve yet signs while it is warm, though it is closed. A trial cluster's log is stopped, and never closed.
- The set is never trimmed. Its size and the time of an erasure at full scale are not measured.
