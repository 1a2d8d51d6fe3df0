# A review of the last changes before 0.7.0

A model that wrote none of them tried to break these. None gives a wrong answer.

## Declaring a removed server off (cba7dd81)

**Can the fence pass a server that is still alive?** The command can now release one, since it cannot ask a server that the layout lacks whether it runs. Before, it had to be overdue first. But a running server that reaches the leader is enrolled again at its next renewal, and for one that is cut off the fence still waits until its lease has run out. `TestARemovedServerThatIsDeclaredOffAndRunsOnGivesNoMovedValue` tries the second case. It passes, and with that wait taken out the server gives the old values of 124 labels.

What remains is a removed server that is frozen with its clocks, and is wrongly declared off. The manual already makes that the operator's word.

## Filling the trails (5f0907bd)

This was read, and not run.

- **Stale trails.** A fill stores trails through the same `Put` as a miss does. Each state is hashed up to the top's node when it is first read, so a wrong one is only a miss.
- **Erasure.** The scan takes search keys and positions from each record. A trail holds hashes and a leaf's commitment, which an erasure does not change, and never a value or an opening.
- **Two weak points cost only speed.** A round whose keepers are away is passed over, yet `keyferry_trails_filling` falls to 0, and the next fill is 30 minutes later. And one eviction ends all fills until the server restarts.

## Spacing the calls to the leader (3ff5941f, c5f059ca)

This was read, and not run. The gap is at most one epoch, and a write's check holds for 16. A stale verdict still ends the rests. Nothing that is checked or voted on has changed.

## The adapted outside cases

The question was whether each is as strict as its original.

| Adaptation | Verdict |
| --- | --- |
| The wrapper `operator/keyferry` | As strict for the old bugs. Each flag lifts a guard, which can only let a harm through. But these cases then say nothing of the new defaults. `--retain 0` stands for a weaker promise: by default a backup now keeps an erased value for a week. |
| `insist.py` | As strict. It hides a first refusal, so a case cannot pass by that. It would swallow a `SIGSTOP`, and a second run would lack the standard input. A search of the cases found that those which signal the command bypass it, and that none which names a flag gives input. |
| `operator/05` | As strict. A node is called `refuses-certificate` only if it refused or hung up, so one that accepts the leaked certificate still counts. As in the original, it passes if `status` prints nothing. |
| `edge/11` | Stricter at its verdict, since a message no longer ends it. It now depends on a published archive, so it does not cover an edge with none. |
| `phone/01` | As strict. We ran the original and its changed line on release 0.6.0, which has the bug. Both fail in the same way. |
| `phone/06` | As strict, by reading. Its `Replace` half is unchanged, and the other half tested a call that is gone. |
| `vault/17` | As strict. The new flags touch only the second erasure, and in our run the first one already left `erasures` at exit 0. |
| `upgrade/01`, `upgrade/07` | **Not as strict.** Both bugs lay between 0.5.0 and its successor, and a roll from 0.6.1 cannot meet them. They now check only that this roll works. Count them as outdated by the rule that only 0.6.1 rolls to this release. |

## The rename of 02cf0d8d

We compared every string literal before and after. Only messages, help texts and the planted bugs' own edits differ. The two renamed fields of structures, `Recovery.ErasureLog` and `Env.SecondDisk`, are interfaces that are never stored or sent.

## The specification, against the client

No encoding that we compared was wrong. One reason's fixed words were cut short, and one comment did not say what an Ed25519 key signs in a hybrid notice. The duties lacked a dozen checks that the client makes, which 9f359ae4 adds. The worst was that a client should ignore a notice from before its first log, although that notice still names the list of replaced keys. The steps of a descent and the receipts' evidence folder were not compared line by line.

## The planted bugs

All sixteen of the simulation were caught. A stale trail and a missing acknowledgement showed at seed 0, and an uncommitted signature at seed 2. The rarest is the skipped fence, at 3 seeds of 120, so CI's 500 seeds should miss it far less often than once in a hundred runs.
