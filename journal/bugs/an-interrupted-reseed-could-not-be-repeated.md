# An interrupted `reseed` could not be repeated

Class 3, with two smaller faults of its kind. We found them by stopping each command that writes at each of its writes. `erase` and `recover` are with the recovery's entries.

**`reseed`.** Once it had filled its first folder, a repeat said that the folder held a log and should be moved aside. That worked, but an operator could not tell it from a sequencer that had survived, and 35 of 75 kills ended so. It now takes a folder that holds
just what it is about to write: no entry, the term of a reseeding, and the same snapshot. It writes that again, since the kill may have come before the sync.

This deletes nothing, since the folder gets the bytes that it had. A sequencer that has stood for election has a later term, and a reseeding from another head has another snapshot. Both are still refused, before any folder is filled.

**`notice keygen`.** A kill between the file and the output left a key whose public half nothing would show. The repeat now gives it, but still fails. A holder who thinks that he has made a new key must not get the old one with exit code 0.

**`up`.** If a local recovery key's draft could not be made, that passed for a key that was there, and the cluster got two in place of three.

## Each command that writes

| Commands | The project's test | SIGKILL at each system call that changes a file |
| --- | --- | --- |
| `init`, `rotate`, `notice trust` | [At each file](restored-secrets-passed-for-an-interrupted-run.md#killed-at-each-write) | The same entry |
| `up` | `TestAnInterruptedUpIsFinished` | 456 kills, all finished by the repeat |
| `reseed` | `TestReseedIsKilledAtEachWrite` | 73, all finished |
| `notice keygen`, `notice sign`, `auditor keygen`, `kubernetes first-start`, `kubernetes prepare-volume` | `TestTheSmallCommandsAreStoppedAtEachFile` | 49, without `sign`. Two came just before the output: the one above, and a `first-start` whose repeat asks for `--again`. |
| `migrate start`, `pause`, `resume` and `seal`; `import` | `TestEachCommandOfAMoveIsKilledAtEachWrite` | They write only to the logs. |
| `cohort enrol`, `except` and `freeze`; `receipt record`; `retire` | `TestEachCommandOfARetirementIsKilledAtEachWrite`, and the last two at each file | |
| `update`, `lookup`, `monitor`, `cohort key`, `heads export` | The client's tests of a death at each save, and the script `device_key` | 58. Two came after `update` had printed its result, so the repeat was a new update. |

The tests of calls let a write be served, and kill the command before it hears so. They found nothing. `strace` counts calls for each thread, so about one point in six was never reached.

`vouch` makes one call, and `down` only sends signals. `token`, `status` and `receipt verify` write nothing, and a backup or a restore is a copy of folders, with no command of ours. `heads export` and a witness's `fsck` write one file in place, which the repeat replaces. `heads compare` refused each
of five exports that we cut short.

**Cost.** `reseed` reads a folder that is not empty. Not measured.
