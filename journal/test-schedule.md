# Tests with real time-outs get the machine to themselves

## The problem

One flaky test had a whole delivery refused. It was not alone: the step "Tests" had failed by chance in seven of the nine whole
runs of CI whose logs we had, each time in other tests. Each failure had been mended by itself, mostly by repeating a command.

Read together, most said the same thing: "no replica answered in time", "made no progress for 2s", "the node has gone
silent". Some process had waited seconds for a processor. `make test` ran its real clusters beside the simulator, the store's
tests and the client's search, which fill every core. Those ran under `nice -n 19`, which we had thought enough.

Linux gives each session one share of the processors, and `nice` counts only within a session. Each local node has its own session.
The tests, the commands that they run and the compilers all share one. So on a full machine the phone's side of a test is the one that
starves. We saw this by accident: beside four clusters on three cores, a compiler got 2 s of processor in 89 s.

## What was chosen

`make test` has two halves that never overlap. `test-timed` runs first, after all its code is compiled, with at most twelve clusters on 32 cores. That puts steadiness before the goal of five minutes. `test-computing` then
fills the cores, with each package's tests dealt out to as many as 32 processes. Before, the store's tests ran one after another, and took
350 s for 120 s of processor time. In CI the benchmarks and the one long test of a real cluster have left the busy step too, and lint has joined it.

| Change | Gain by itself |
| --- | --- |
| 8 partitions, not 256, in the fleet's tests | The move's test takes 11 to 16 s of processor time, not 56. |
| 16 partitions in the command's tests | Not measured alone. The README's commands and the story of a move keep 256. |
| The fleet's six drills side by side | With eight partitions they take 144 s in a row, and the longest takes 43 s. |
| Shards | The computing half is 1,800 s of processor time, compiling and linking included. Its longest shard has 140 s, on four threads. |
| `GOGC=400` in the search for dishonest logs | 4.8 s for 40 seeds, not 7.0. |
| `-vet=off` in the tests, since lint runs all of vet | Not measured. |

## What failed, or was left

- Three of the fleet's drills at once on three cores, with 256 partitions, never became ready. A lookup server took 86 s to
  load fifty labels. The profile showed the cost of each partition's files, and 13% for answering the polls of readiness.
- Four of the command's clusters on three cores fail too. Under the race detector a cluster needs more than one core.
- `GOGC=400` gains the simulation 7%, for four times the memory. Its profile is flat.
- Leaving the curve arithmetic out of the race detector looked promising, but no profile showed such a hot spot.
- Running the demos, the SDKs and the chart beside the rolling upgrades would save about five minutes of CI. It would also put compilers beside
  a test in which no call may fail, which is the mistake above. CI is therefore likely to stay a little over 30 minutes.

## How to find a flaky test

Many runs of a test in one process find little. Twenty processes with `GOMAXPROCS=32` on five cores showed
[the first](bugs/a-test-of-one-connection-had-two.md) in seconds. So each test without a cluster was run that way, by itself, with 2, 8 and 32 threads.

| Runs | Tests | Found |
| --- | --- | --- |
| 154,000 | 289, with sockets or goroutines | `TestAnotherConnectionOpensOnlyWhileTheOthersAreBusy` counted a dial that runs in the background. |
| 143,000 | 308, on a runtime patched with `-overlay` to sleep up to 25 ms at random as it starts, wakes or runs a goroutine | Nothing more. |
| 25,000 | 537 of the client, the store and the roles, on the same runtime | Nothing. |

Reading found one more risk. A gateway sheds a handshake that has waited 300 ms, so a stall could fail any of its tests. Its rigs now have a clock that never sheds.
