# The tests ran one recovery at a time

**A gap in the tests,** behind most bugs of recovery in this round.

**How it showed.** Every drill passed, and almost any second step lost something. Each ran one recovery, in a folder that `up` had made.

**Fix.** The recovery now runs in the simulator. `TestRecoverySeeds` draws thirty steps among updates, erasures, backups, moves, seals, restores, retirements and recoveries. A recovery draws its heads, lost logs, a theft,
a fork with an erasure on the other branch, and a false start. A model that knows only values and their parents says what each label must hold, which values no replica may serve, and what each phone must be told.

**Runs.** 300 seeds before the phone's fixes had 2 failures, both of owners who were not told. After them, seeds 0 to 660 passed, at about a second each. We also took out 19 of the fixes' conditions, one at a time, and a named test failed for each.

Each row of the causes in the manual was then followed once with real processes, on a deployment made with `init` and `node`, with a second recovery after it. All eight gave the right values.

**Again, after the later mendings.** The model now also says which values a new phone must be warned of, through moves and further recoveries. Of 7,200 fresh seeds over four commits one failed, 730405, and the model was wrong.
It excused a phone that was not told of a loss if the label had gone back to an erased value, and so kept waiting for news that the phone had in fact been given. It now requires that news too, and the last 2,800 seeds ran so.
That seed also did not replay at first, since a recovery starts a task for each processor. The test now sets their number.
The rows were followed again on real processes: three sequencers, three cells, a witness, both suites, and phones that kept the first `public.json`. That made ten runs, with the new row for stolen secrets, both halves of the row for a new log that died,
and a value saved during an erasure of 150,000 labels. Each went on to a second recovery from a chosen head, a move and a seal, and checked every value, flag and erasure after each. All passed.
`drill recovery` passed with the seeds 31001, 31003 and 31004, and 31002 showed [a fault in the check](the-check-misread-a-repeat-after-a-recovery.md).
After the last mendings 1,500 more seeds passed, the last 500 on the final logic, and so did the drill with 31012, 31021 and 31022. Four drills in between ran at a load of over 200. Our own time limit ended three, with no violation so far.
The fourth, 31021, gave up while signing up, on a reset connection. We did not find why, and it passed when the load had fallen.

**What it leaves out.** Each log has one sequencer and one replica, and no fault strikes during a step. Flags and files are the business of the command's own drills.

**Seed 8391438** failed, and the model was wrong. Its operator said `--stolen` over an earlier recovery's false start, which stood in for a lost log, and met the refusal that the manual lists for that.
The model had left the flag out only for a false start of the same recovery, and now does so for an earlier one too. No check changed.
