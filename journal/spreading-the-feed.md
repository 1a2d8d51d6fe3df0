# Spreading the feed, and keeping the lead under load

## The problem

At full size, with sequencers of two cores and no fault, the new log went through 8 elections in 4 minutes, and the move ran at
10,000 labels a second. With eight cores the leader sent 221 MB/s, while one sequencer machine in three was nearly idle.

That was a puzzle, because every sequencer already answered pulls, and the servers started at different ones.

## The causes

**Nobody went back.** A server stayed with any sequencer that gave it an epoch. So one that restarted lost its pullers for good. In
the simulator, after the second of three restarts, all ten servers pulled from the leader.

**A slow pull was made again.** A pull that took a second was given up and sent to the next sequencer, while the first went on
encoding and sending it. So being short of processors added work.

**Each pull encoded its epoch anew**, and all 41 did so in the same instant.

**Up to 48 MB of movers' batches could be inside Raft**, with every update, lease and end of an epoch behind them.

We changed all four at once (f33d081), so we do not know each one's part.

## The design

Each voting cell pulls from a sequencer of its own. We first meant to keep the leader out of the feed altogether. But with three cells on two
followers, one slow follower would hold up two cells and so every head. As it is, the leader sends the writes twice and one cell's feed, and each follower
one cell's and half of the lookup servers', which comes out even.

A server that has left its sequencer probes it beside its pulls, and returns once it has the latest head. Returning blindly would stall a lookup server's
heads for 0.7 s in every few, for as long as a sequencer was cut off. A sequencer that lacks a head which a lease has named is left at once.

A pull's limit now counts silence. A node that owes an answer sends heartbeats, so a slow one is waited for, and left only once it has answered. A dead one is left after 0.7 s.
That also removed the doubling of the limit, which seed 7230626 had caught at 32 s. That seed no longer drew the same run, so
`TestACutOffSequencerHoldsNobodyUpAfterALongStall` stages it, and fails on the code before.

An epoch is encoded once, by partition, and an answer copies the pieces. Eight bulk batches are inside Raft at most.

We looked for bytes to leave out, and left them in. A lookup server already gets only its own share of the writes. What is still repeated is
a write's leaf and its key, about a fifth of a voter's feed by our count, and dropping it takes a new call and a new format.

## Measurements

`BenchmarkFullSize` (b2d03f2) runs each sequencer as a process under `taskset`, with 27 voters and 14 lookup servers that follow with the real code and store nothing.
It offers 3,000 updates and 40,000 labels a second, and 100,000 labels in the last pair. Each row is one run of 25 to 40 s, on a shared machine with a load average of 20 to 110 on 32 cores.

| Sequencers | Code | Elections | Heads/s | Labels/s | Updates/s | Their p99 at the leader | Failed leases | MB/s sent by each |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| 3, two cores each | before | 0 | 0.96 | 39,400 | 2,974 | 327 ms | 0 | 0, 121, 71 |
| | after | 0 | 0.97 | 39,600 | 2,981 | 309 ms | 0 | 67, 60, 73 |
| 3, on two cores in all | before | 0 | 0.97 | 37,900 | 2,926 | 908 ms | 69 | 0, 103, 86 |
| | after | 0 | 0.97 | 39,600 | 2,989 | 243 ms | 0 | 69, 60, 70 |
| 3, on one core | before | 0 | 0.80 | 17,400 | 2,131 | 1,924 ms | 1,326 | 2, 82, 15 |
| | after | 0 | 0.97 | 32,400 | 2,966 | 574 ms | 151 | 53, 52, 61 |
| 5, on two cores in all | before | 4 | 0.08 | 4,800 | 128 | 5,610 ms | 5,770 | 28, 23, 23, 12, 21 |
| | after | 0 | 0.95 | 40,200 | 2,967 | 700 ms | 49 | 46, 20, 79, 44, 51 |

We expected two cores each to show the elections. They did not: loopback has no tunnel to pay for, and no second log or movers shared those cores. Only the last pair shows them.

A lease still waits for the leader to apply what was committed before it. That took about 230 ms at p99 with two cores each, before and after. [The tail of lookups](the-tail-of-lookups.md) has the causes.

## Replacing a leader

Writes took up to 1.8 s to resume. Reading the code gave three reasons.

- Raft's random timer can fire on one follower just before the other has missed the leader. It is ignored, and waits all over again. Now the followers
  stand in turn, at 0.7 and 0.8 s, and again at each tick. A candidate first asks whether it would win, so that disturbs nobody.
- During the election a follower sent callers back to the silent leader, where they waited out their limit. Now it holds the call for up to 350 ms.
- The new leader ended an epoch at once, just before the waiting writes came, and those waited a whole period. Now it waits 200 ms.
  We tried 100 ms, and 2 runs in 300 took 1.58 s: the election was over before a call to the old leader had timed out.

We did not shorten the election timeout, which is what keeps a busy leader in office.

In the simulator, over 300 runs in which the leader is killed, paused or cut off just as an update is sent:

| | Median | p99 | Longest | Over 1.5 s |
| --- | ---: | ---: | ---: | ---: |
| Before | 1,479 ms | 2,190 | 2,535 | 142 |
| After | 841 | 1,392 | 1,405 | 0 |

With real processes, `drill failover` lost a leader five times, and the gaps in writes were 1.0 to 1.1 s.
