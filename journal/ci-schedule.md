# CI runs from two queues

## The problem

`.ci/run` took 43 minutes on 32 cores, in ten steps that each waited for the last. [Real time-outs had been given the
machine to themselves](test-schedule.md), so for about half of that time a few clusters ran and most cores idled.
The first step that failed ended the run, so one run showed one failure.

## What was chosen

Each job is a target of the Makefile, and `.ci/run` only hands jobs to workers.

1. The tools install while every kind of build is compiled. Two `go test` processes that lack a package both compile it, so this comes first.
2. One worker for each core runs the jobs that keep simulated time or none.
3. One worker for every four cores, tied to them by `taskset`, runs the jobs with real time-outs. `nice` did not protect
   a test from other sessions' nodes, and an affinity does. A shard runs two clusters at once.

The 300 seeds run at the lowest priority through the first two steps. They are 40% of the computing, in pieces of half a minute, so
they fill the wait for the tools and the end of the queue. The order of the other jobs then matters little, and no table of times is kept.

The real-time step is last, because everything has been compiled by then, including what `go vet` needs for `make check`.

## The numbers

We could not time the whole. These samples come from a machine with a load of 40 to 190, where one seed took 23 to 31 core-seconds
on different tries. An asterisk marks a figure that is extrapolated from a part, or estimated.

| Computing | Core-seconds |
| --- | ---: |
| 300 seeds, of which four took 31 to 57 each, and one 23 when repeated | 7,200 to 12,000* |
| The simulator's tests, plain | 960* |
| The store, sequencer, `kt`, client and others, plain and under the race detector | 6,000* |
| The client's planted bugs, of which 32 took 1,200 | 2,000* |
| The search for dishonest logs, the simulator's planted bugs, and lint | 2,600* |
| Builds, tools, and linking 340 shards | 3,500* |

| Real time | Seconds on four cores |
| --- | ---: |
| The roll to an imagined next release, which takes 355 s on 16 cores. Its slowest update took 2.7 s. | 514 |
| The command's 28 scripts, added up, when three ran at once | 630 |
| The chart, beside a second copy and the benchmarks | 239 |
| All the jobs of that step | 4,000 to 4,500* |

Three clusters under the race detector kept four cores 87% busy, and all the scripts passed. So two leave some room.

## The same tests

A stand-in for `go` recorded each `go test` that the old `make test test-long` and the new jobs would run. Each pattern was
matched against the test functions and scripts in the source. Both gave the same 4,203 runs, by package, test, vector code, race detector and
`-short`. The other jobs have their old arguments. The searches, planted bugs and benchmarks now use the vector code, as the other tests did already.

## What lost

- **Trying each planted bug's last catching seed first.** A simulated seed means something else after any commit, and a fresh clone remembers nothing.
  The client's traces are steadier, but 26 of the 32 bugs that we tried showed by seed 400, so compiling the client for each bug is much of the cost.
- **Computing beside the real-time step, at idle priority.** It could save three minutes, and it is the mistake that made CI flaky before.
- **`GOGC` for the seeds.** One seed took 24.0, 23.5 and 23.2 core-seconds at 100, 400 and 1,600, with 140 MB, 500 MB and 2.3 GB.
- **More cores for the rolls.** On four they take about as long as the rest of their step.
- **All the benchmarks as one real-time job.** Beside other work on four cores the two stores' took 110 s and over 240 s, so those now run with the computing.
- **Keeping `TestScripts` whole.** It would be a job of five minutes that grows with each script. So `.ci/shards` deals its scripts out as tests.

## `make check`

It ran all of the simulator's tests, which take about 1,000 core-seconds. Without them it still took 775, of which the two stores'
tests ran for 198 and 168 s. It now leaves those out, and has one seed of each simulation and the demo in their place.

## The simulator's tests lose the race detector

The simulator runs one task at a time, as coroutines, and the detector takes each switch for synchronisation. A review of the
design had planted a race to show that. Another model repeated it with its own test, in which two tasks each add to one
unguarded counter 100 times, with a sleep between. It also planted an `unsafe.Slice` that is longer than its allocation.

| Planted | Plain | `-race` | `-gcflags=all=-d=checkptr` |
| --- | --- | --- | --- |
| The race, on `host.OS` | missed | **reported** | missed |
| The race, in `sim` | missed | missed | missed |
| The long slice, in `sim` | missed | **reported** | **reported** |

A first try, which cast a pointer to 32 bytes into one to 64, was missed by both.

So `make test-long` builds `simtest` with `checkptr`. One shard of 32 took 61 core-seconds with it, and 37 plain. The review had
measured 301 and 33 for `-race`, so this saves about 7,700 core-seconds, or four minutes of CI.

What is lost: four places in `simtest` run `store.Check` on `host.OS`, with one worker. The store's own tests still run that under the detector.

With these tests the computing comes to 24,000 to 29,000 core-seconds, or 13 to 15 minutes. The real-time step should take 8 or 9. Both are
from the loaded machine, so we expect 20 to 24 minutes in all.

## The first whole run

It took 1,413 s on 32 cores with an empty build cache, against 43 minutes before. That misses the goal of 22 minutes by a minute and a half. Other work ran beside its first ten minutes.
The builds took 116 s, the computing jobs 824 and the real-time jobs 473. `make check` took 208 s on four cores, where the goal is 180.
