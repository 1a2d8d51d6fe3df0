# A surge of every kind, and a scrub

## The problem

[The overload drill](a-crowd-of-owners.md) failed `release`, `owners`, `veterans` and `monitors+owners` in the move, and its strikes had never all run together.

Each figure is one strike on nine cores that nothing else used, on tmpfs. The machine's other 23 were busy, and that alone changed the generator's processor time by over a half.
Other parts of the program changed between runs too. No limit, trigger or share of the drill was changed.

## The late heads were a scrub

In our first run, three strikes failed alike: heads were about 4 s old, for a few seconds, long after the trigger. We had blamed the backlog.
We profiled every node for 90 s, and listed the functions that took three times their usual share of any 2 s.

The replicas' scrub read a whole segment of the journal in one call, into fresh memory. That took 150 ms in the kernel, which a node with a twentieth of a core pays back over 3 s.
Cells start together and hold the same bytes, so they all reached that step together. Scrubs now take steps of 64 KiB, and a replica's rests longer when its steps are slow.
No later strike failed in that way.

## Small parts add up

In `release`, proofs for lookups got 22% of a server, and needed about 26%. No rival was large. Handshakes and their sockets took 21%, syncs 9%, tokens 4% and the store's upkeep 4%.
Each kind of work keeps a part in any flood, and each test had offered only one kind. So most of those parts now shrink to an eighth while a steady token's lookups are in arrears.
The gate still gives away all the time that lookups leave.

| `release` in the move, with the changes so far | Burst sent in, s | Bystanders missed on pipelines | On new connections | Recovery, s |
| --- | ---: | ---: | ---: | ---: |
| None | 4.2 | 0 | 0 | 10.9 |
| The scrub | 3.6 | 1,002 | 0 | 12.7 |
| Arrears after 40 ms, which cut the handshakes' part too | 5.2 | 0 | 22 | 7.3 |
| Handshakes keep their part, and expired lookups take none | 3.1 | 66 | 7 | 13.8 |
| A cheaper edge, and readers that answer | 1.4 | 422 | 0 | 5.7 |
| The four changes below; a pause of 8 s, to save time | 1.1 to 1.7 | 0, 3, 19 | 0 | 5.5, 10.5, 3.2 |
| The same, in the whole drill | 2.3 | 48 | 0 | 7.2 |

The first two rows show how far one strike can be trusted. The burst is meant to take 1 s, so the strike grew harder as the generator grew cheaper. We did not measure these four apart on real processes:

- Arrears begin after 10 ms, and rounds are then four times as long.
- Only a token with 16 lookups a second is favoured. Each update of a backlog searches a few times, so thousands of owners had usual rates. In simulated time that cost an edge 188 lookups of 4,000.
- A connection's first lookup is urgent. A refusal wasted its handshake, and brought another.
- A refused top is asked for again sooner. It used to wait for four times as many answers, and answers were twice as long meanwhile.

Waiting for half as many answers again was still too long. In the whole drill answers stayed at 7 to 10 kB, against 4.7, for four minutes, and three strikes failed in that time.
The dates fit that back-off, but we did not trace it. The wait is now at most 8,192 answers.

We also let a token exceed its usual rate by a half, and took that out. No simulated case showed a gain, since the token already gets half of what is left.

## A restart left a queue

While a server loads, its gate gets few rounds. About 2,500 lookups stood there at readiness. Each expired one used up a place in its lane, so the other lanes got hundreds of rounds first.
`restart-lookups` in the move missed 556, 380 and 468. A loading log now queues 40 for each core, and an expired waiter costs a tenth. The next two strikes missed none.

It refuses as `overloaded`, and not as `unavailable`. An edge probes a failed server only once a second, so by reading, the first to be ready would then get all the load.

## The whole drill

**It does not pass.** With seed 74019 on 2fb83150, 50 of the 54 strikes did. Every strike recovered within 7.2 s, and there was no violation. There was time for only that one seed.

| Failed strike | Bystanders missed | What we know |
| --- | ---: | --- |
| In the move, `release` | 48 | The edge lacked tops. |
| In the move, `restart-lookups` | 154 | Likewise, and a restarted server knows no usual rates. |
| In the move, `slow-lookup+release` | 85 | The base load alone is then 90% of the capacity. Another run missed 475. |
| After the seal, `capacity+restart-lookups` | 370 | 284 were refused as new tokens. By reading, if an owner's token opens a pipeline, the edge's own waits among the guests until it is verified. |

With a pause of 8 s, `release` before the move once took 13.3 s to recover. Its voters had the least share and were full. Nothing puts a fresh update before a backlog of them.

The voters then moved to the paged store, and the wait for a top was bounded. On 858ca2f0, with seed 74020, three strikes in the move missed nobody.
`release` recovered in 3.1 s, `restart-lookups` in 2.2 and `monitors+owners` in 0.5.
