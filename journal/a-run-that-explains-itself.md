# A run that explains itself

## The problem

The last run at full size took 333 core-hours, and we could only infer why it collapsed. We watched one shard, which happened to be one of the two that missed nothing. The progress had processor time but no disk reads,
and the collapse was disk reads at half-idle processors. Nobody took a profile inside it. The report had one list of causes for the whole run, and we worked out the stalled generator's part by hand.
The faults were typed in while the run went on, and one mistake there restarted several lookup servers at once.

## What we chose

**The sum of the progress.** Each shard hands its last ten seconds to the barrier's store, and a separate process on the first generator sums them. The first shard could have done that, but a stalled generator would then have stopped the progress.
A window counts operations by when they ended. The earlier line counted them by when they were scheduled, 3 s late, so an update that timed out after 15 s was in no line's count. The report still counts by schedule.

**Disks and memory.** Page faults and bytes read come from each node's own `getrusage`, and not from the machine's counters, so they also mean something when all nodes share one machine. Available memory and stolen time are the machine's.
Five figures for each machine and second took an hour's report to 20.6 MB in its test, over the limit of 20. Rounding reads to whole megabytes gave 20.5. The names were the cost, since gob writes a map in random order. In sorted order they fit.

**A miss's server** is the last that refused one of its requests, or else the last that was asked and had not answered. Our first version recorded only failures. In an overloaded trial that named a server for under a tenth of the time-outs,
since the phone gives up before the attempt returns. The second version named one for all 3,427 misses while two lookup servers were paused. A lookup that the edge refuses in its own queue is never sent, and has no server.

**Stalls.** A second is stalled if the p99 of that generator's lag passes 100 ms. The greatest lag would excuse more seconds. Misses in the following seconds are not excused, though the last run had some.
A collapse of the servers can stall the generators too, so the report gives the verdict both with and without those seconds. A run with nothing but stalls is not clean.

**Profiles.** We wanted a bound that a long, mild trouble could not use up. The last run's p99 was near 100 ms for ten minutes before it collapsed. So the first four troubles are profiled, and a later one only if it is twice as severe as the fourth worst.
One server is profiled at a time, for 5 s, since the last collapse began during a profile. A pair of profiles took 13 to 46 kB in that overloaded trial. We did not measure what a profile costs a server.

**Faults.** The schedule is a flag of `run.sh` and not part of the spec, since a changed spec needs a new build. Each machine reads the share moved from the replicas, and kills only its own nodes.
Three machines may hold a log's leader, and they see the share at slightly different times. So the slowest might kill the next leader too, and a machine therefore strikes only while all of that log's sequencers answer.

A fault's period begins 3 s before the kill. An operation counts in the second in which it was scheduled, and a lookup server holds about 200 updates at full size. A whole run may miss about 500, so those in flight would otherwise have taken much of that.
The 3 s count toward the 60.

## Rehearsals

All ran on four cores of one machine, with 1,000 lookups a second unless they say otherwise.

| Run | Result |
| --- | --- |
| `small.toml`, the schedule `story`, a move of 216 s | Clean, with no miss in any fault. Writes resumed after 1.2 and 1.3 s. |
| The same with a second volume and `mirror_data`, both leaders at once, and a lookup server that was dead through the seal | Clean. The end of the run restarted that server. |
| `steady` on those files, with `story` | No fault was made, and the report named all four. |
| `story` at 600 lookups a second, with both lookup servers paused for 6 s before the move | Not clean, for those misses alone. The progress named both servers, and both were profiled, though only after the pause. |
| `grown-small.toml`, `stages` | No miss. |

The first showed a machine at three times its cores just after its nodes came back, since all that it had done meanwhile counted in one second. That time is now left out.

## The generator is no cheaper

We profiled `drill move --scale 0.002 --heads 4730400 --lookups 3000`, with one node of each role on the same four cores. A lookup cost 435 µs.

| Part | Share |
| --- | ---: |
| New VRF proofs, in the vector code | 38% |
| Hashing prefix paths and the log tree | 17% |
| The edge | 19% |

Nearly all of the rest is the client and the runtime. We guessed that the vector code's eight lanes were half empty at this rate, and timed a longer wait for them alternately, three times each.

| A new proof waits up to | Lanes filled | VRF's share | µs a lookup |
| --- | ---: | ---: | --- |
| 1 ms | 6.5 | 35 to 36% | 404, 456, 374 |
| 4 ms | 7.5 | 31 to 32% | 406, 404, 436 |

The guess was wrong, and the gain of about 4% is lost in the noise. A full-size generator has twice this rate, so its lanes are fuller still, and the wait counts in every figure. The wait stays at 1 ms.
On these saturated cores the lookups' p99 was lower with 4 ms in all three pairs, at 80 to 223 ms against 328 to 1,180. We did not find out why.

Checking proofs after the lookup has ended would fill larger batches, but a wait must run to the verified answer. What remains is in [the earlier list](a-cheaper-generator.md#what-is-left), and its larger items change the phone's verifier.
