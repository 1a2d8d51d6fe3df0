# A backup retains erased values for a week

## The problem

A run cannot tell the operator's erasure from that of a thief with the operator's key, and removed both. `--keep-erased` looked like a delay, but counted from the partition's last whole copy, so a
value could leave seconds after its erasure. The first run after a recovery also removed the abandoned log, which may have the only copy of the updates that were lost.

We accept that an erased value stays in a backup for up to 14 days. Only a recovery from a theft may bring one back.

## The options

Only the last was built. The others' figures are arithmetic.

| Design | Space | Against |
| --- | --- | --- |
| Keep every manifest for 7 days, and let `recover` name one | 3 copies at the peak with a weekly whole copy. A partition is also copied at 64 layers, so 4 with hourly runs, and 17 with a run every 5 minutes. | The last trusted head usually lies between two runs. The manifest from before it does not reach that head, and the one after it has the erasures. |
| The same, but merge the upper layers in place of a whole copy | 3 copies, and every merged layer for a week | More state, and a manifest of tens of megabytes with frequent runs. |
| Copy a partition whole at each erasure as before, and set the erased values aside | 1 copy | With erasures in most partitions every run is a full copy, and the flag that avoided this is gone. |
| Leave erased values in their layers, and set them aside at the next whole copy | 1 copy, and the erased values | An erased value stays for 7 to 14 days, and not for exactly 7. |

We began with the first, and saw while counting its layers that a new whole copy has everything which the old one has, except the erased values. So only those need keeping.
They go to a list by commitment, with no label. A recovery already had a step that looks in other copies for a value which its main copy lacks, and lets the record of erasures decide its fate.
With `--stolen`, that step now also looks in the backup's lists and layers. So the operator names no manifest, and any head will do.

## The argument

1. **No value leaves early.** A layer is removed only by a commit whose manifest has a new whole copy of its partition, or has dropped its log. The new copy has every version, and the run has written to a list each
   value that the old layers have and the new copy lacks. A failure to read them fails the run, unless the object is damaged. A list, or a log that has left, is dropped only when both the local clock and the latest signed timestamp have
   advanced by `--retain`. A thief can move only the second, and a wrong clock only the first.
2. **No value stays for ever.** A value that is erased at E is in a whole copy or a layer whose base was made before E. The first run at 5 days after that base replaces it, and the first run 7 days later drops the list.
   With a run each day that is at most 14 days. A copy from a replica that may lack erasures is dated zero, so the next run replaces it. A stamp from the future is taken back to the present.
3. **Only a theft brings one back.** Unpacking drops what a later layer calls erased, and never reads a list. The command loads the lists only with `--stolen`, and the recovery ignores them without it.
   Each value is checked against its signed commitment. It is used only if it was the label's last at the chosen head, and if no erasure in the operator's folder covers it. Any other erasure is asked about.

One exception to 3 has the same guard as an erasure after the backup. A sealed log gains no layer, so for up to 5 days its unpacked copy has the erased values, and the record of erasures keeps them from being served.

Not covered: a value that was saved and erased between two runs; a thief who can write to the place; and a theft that nobody notices for a week. While every log is halted, signed time stands still and nothing lapses.
If backups stop before the thief erases, and the chosen head is later than the backup, the operator must choose the backup's head to get those values.

Replicas still send each page's sum of erasures, which only the `backup` of 0.6.1 reads.

## What it costs

The two programs ran alternately against one cluster of 0.6.1, three times each, with 256 partitions and values of 120 bytes. The machine was shared and heavily loaded, so differences of a fifth mean nothing.
Each cell has the least and the most, in seconds.

| Run | 5,000 accounts, 0.6.1 | Now | 100,000 accounts, 0.6.1 | Now |
| --- | --- | --- | --- | --- |
| The first | 0.94 to 1.12 | 0.97 to 1.79 | 2.50 to 2.71 | 2.39 to 2.61 |
| After 1% more sign-ups | 0.20 to 0.38 | 0.23 to 0.31 | 0.56 to 0.64 | 0.66 to 0.77 |
| After erasing 0.1% | 0.22 to 0.28 | 0.14 to 0.21 | 1.37 to 2.00 | 0.44 to 0.62 |
| A whole copy that replaces one with those erasures | 0.87 to 1.10 | 1.02 to 1.27 | 2.85 to 3.73 | 3.09 to 3.54 |
| `backup check` | 3.44 to 3.81 | 3.28 to 5.92 | 9.14 to 10.63 | 8.45 to 10.80 |

A run with 200,000 accounts was cut off by its time limit while the machine's load was 270, and gave no figures.

After 100 erasures a run wrote 69 to 82 kB, where 0.6.1 wrote 15 to 17 MB. Retaining them took 17 kB beside a backup of 47 MB: 171 bytes for each value of 120.
A log that has left takes its whole size for 7 days. Every partition is now copied afresh every 5 days, a sealed log's included, where an untouched one was never copied again. Between those copies a sealed log is not read at all.
With `--retain 0` every run is a whole copy.

A place that 0.6.1 had written took its next run as an increment of 9 kB, and became `keyferry backup 3`. The program of 0.6.1 then refused it.

## Seeds and outside cases

`TestBackupSeeds` and `TestRecoverySeeds` each passed the seeds from 72000000 to 72000199.

Three of this round's changes outdate the set-up of the outside cases. We ran copies whose operator names the head that `recover --backup` offers, reaches the store through a TLS relay, and gives `--retain 0` if the case searches the place for an erased value.
Where asked, it also gives `--is-off`, `--nodes-down`, `--including-unknown` or `--sparing-later`. No verdict was changed. Nobody else has yet checked those copies.

| Cases | Result |
| --- | --- |
| defaults/01, ledger/03 and 07 | Pass unchanged. |
| vault/05, 06, 08, 10, 11, 13, 14, 15 and 16; outside/03, 05 and 09; admitted/05, 07, 14, 19 and 21; leads/12, 13 and 15 | The copies pass. An earlier entry says that vault/14 passes without reaching its real check. |
| admitted/10 | Its phone program did not build. |
| outside/04, publish/02 | Outdated in the same ways, and not run. |
