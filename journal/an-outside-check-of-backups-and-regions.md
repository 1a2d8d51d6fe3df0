# An outside check of the promises, backups and regions

A model that wrote none of the product listed the promises of 0.6.0, recorded what phones sent and got while real processes failed, and checked the record.
On the final code, 698db063, it found no wrong answer, no fork, no lost update and no surviving erased value. One run failed, with the [known](../docs/known-issues.md) false warning under `lookup-latest`.

## Method

The recorder and checker are an earlier tester's, outside the project, with four new scenarios. They use only public packages and the installed `keyferry` command.
Sixty-four phones write, look up, sync and monitor skewed labels among 8,000 accounts. Some are new each time, and ask a single server.
At the end a new phone reads every label, and every version of the busy ones. It also has every recorded head proved against its log's latest, unless a recovery ended that log.
Each clean record is then damaged in 11 to 17 ways, and the checker caught all of those.

The new scenarios use a cluster made with `init` and `node`. It has three regions, each with a lookup server and a mover, and for each log a sequencer, a witness and a cell.
Two replicas of each log have a second folder. Three clusters share four cores, and their files are on tmpfs.

## The promises

The numbers after the first five are those of [the earlier list](promises.md).

| Promise | Check |
| --- | --- |
| P1: a saved update is in every later head | No answer lacks what an earlier head held. Each value was sent, and has one version. |
| P2: no fork | One root for each size, no alarm, and a proof for each head |
| P3, M2: no moved label's old value | Once any phone has seen a label leave, no later lookup is answered there. A copy is the old log's last value. |
| P4, M10, R1, R2, R4, R6, R7: the final head and the receipt | No head is past the seal. Each step of a retirement is tried too early, the registrar gets an old disk, and a sleeper wakes on the archive. |
| P5: reads are dated | Each answer has its head's time, and times rise with sizes. |
| S2, S4, S5, S7, O11: a fault costs only time | Kills, pauses, empty and old disks, a blackout and a reseed, in a move |
| C2 to C4: repeats, conflicts and reports | Two devices of each account lose requests and replies, and die. No value is saved twice or over an unseen one, and each device is told of the other's. |
| O12, O13: erasure | No later answer has the value, and a search of the nodes' folders finds no byte of it. The search must find a value that was not erased. |
| A backup is whole, and as late as its start | It is killed, raced, given a full disk, and loses a region. `backup check` must pass after each, and the recovery must keep every head from before the last run. |
| The next backup drops an erased value | The place and its unpacked copy are searched. |
| O15, O16: a recovery hides no loss and keeps erasures | All of a log's cells are lost, with `erasures/`, after one more erasure. `recover` is killed and repeated. About 120 phones sleep through it, and just those that lost something must be told. |
| A log outlives a region | A leader's region is paused, cut off, wiped or rewound, and replaced. The old machines return, and a second region is killed. Updates must go on, `status` must exit with 0, and `--can-restart` with 3. |
| M9, M11: a seal survives its leader | The leader or its region is killed, paused or cut off, eight times in a padding of some thousands of entries. |
| A replica runs only with its second folder | That folder is missing, empty, another's, old or destroyed. |
| `lookup-latest` hides earlier values | Each of the old log's servers must refuse a fixed version, before, in and after a move, just after another token asked for it. |

## Results on the final code

The first six rows are one script, which took 365 s.

| Scenario | Seed | Calls | Saved | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| Move | 93016 | 40,371 | 3,333 | 16 | 0 |
| Regions | 93016 | 37,039 | 2,944 | 6 | 0 |
| Retirement | 93016 | 28,251 | 2,572 | 5 | 0 |
| Backup, both logs lost in the move, with `lookup-latest` | 93016 | 44,752 | 4,346 | 5 | 0 |
| Repeats | 93016 | 21,086 | 1,397 | Only the phones' | 0 |
| Two devices, with `lookup-latest` | 93016 | 38,949 | 4,334 | 5 | 0 |
| Padding | 93023 | 36,982 | 2,461 | 8 | 0 |
| Second folders, damaged backups, `status` and tokens | 93024 | 48,502 | 4,738 | Not counted | 0 |
| Backup, the old log lost in the move, with `lookup-latest` | 93022 | 45,077 | 4,401 | 5 | **48 false warnings** |
| The same, with ordinary tokens | 93022 | 37,902 | 3,700 | 5 | 0 |

Each of the 48 was about a contact whose value the recovery had kept, and who had since saved another. That is the known issue, and with 64 busy phones it is not rare.

The project's own faults drill ran on e6a3fa99, a little earlier, with seed 92014. Its checker found no violation in 360,745 records.
Earlier commits also passed recoveries from a backup after the seal, and of the new log alone in a move, and the restore of a sealed log's cell.
So did a recovery of six accounts from nothing but the backup, the cluster file, `secrets/` and `config/`.
Of 26 variants of the cluster file, as editors and other systems save it, 12 gave the same plan and 14 were refused with the cause.
The status page, with a region and a further witness down, listed the same troubles as the command.

## What it found

| Finding | Outcome |
| --- | --- |
| With one replica on an old disk and the other voters down, `backup` exited with 0 and kept an erased value. | It was already being mended (31a8ccb9). The same story now exits with 3, and says why. |
| A replica accepted its data folder as its second folder, since a process may take its own lock twice. | Refused, with a test |
| For a damaged `backup.json`, the check advised `--full`, though no run writes to such a place. | It advises an empty place, with a test. |
| Under `lookup-latest`, `LookupVersion` is refused for the device's own label, since it sends the lookup token. | The manual says so. |
| `backup check` fails if the folder has a log that was added after the backup, as in step 2 of a recovery. | The manual says so. |

## Runs that failed for the check's own reasons

Only the tester has judged these changes to the scenarios.

| Failure | Cause | Change |
| --- | --- | --- |
| Erased bytes after a region was replaced | They were in the scenario's own snapshots. The replaced machines had some too, as the manual warns. | Neither is searched. |
| Erased bytes on a lookup server after a recovery | They were in the abandoned log's folder, which step 10 has the operator delete. | The scenario does step 10. |
| Three labels counted as lost | A script had erased them outside the record. | It records them. |
| No service after every node was killed | The witnesses were killed too, and the log asked for `vouch`. | The operator vouches, if the record has no later head. |
| 15 updates replaced a version that the app had not merged | The app died, called `Own`, which moves the base, and sent its old value. We infer that no first attempt had been sent. | It now drops a value that was never sent, and still repeats one that was. The same seed then passed. |
| No warning of a lost revocation, in seed 93022 | The revocation was in the new log, and so not lost. | A warning is required if it was lost, and forbidden otherwise. |
| The faults drill beside two clusters, and one scenario at idle priority, timed out | Both were starved of processor time. The scenario also had two false reports, about labels whose versions it could not read. | Each was run again with the same seed, on cores of its own. |

## Not checked

- Delay between regions, wrong clocks, and the loss of unsynced writes. The new scenarios ran on loopback and tmpfs.
- A backup in a bucket, or of a large log.
- Speed, overload, the wave, and how many calls a fault gets refused.
- Edges, auditors, resharding, rotation, the wrappers, the chart, and the upgrade from 0.5.0.
- Publishing, except in the faults drill. Phones' defences against a dishonest log.
