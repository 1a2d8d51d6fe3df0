# The limit of the wave

## The problem

Two million sleepers must close in 120 s. [Two runs at full size](a-clean-run-at-full-size.md) reached 17,000 and 11,000 a second, the second with half of the old log's cores idle, and neither showed why.
The third was stopped before its wave.

## The generators set the pace

A sleeper runs on the processor time that its generator's lookups leave. These are the idle cores of the third run's 32 generators, from 250 to 370 s, when they made only the usual load:

| | Idle cores | Seconds for its 62,500 sleepers at 5 ms, by calculation |
| --- | ---: | ---: |
| The freest | 4.8 | 65 |
| The median | 3.3 | 95 |
| The most starved, whose host took 4 of its 8 cores | 0.6 | 520 |
| All together | 93 | 108 |

So the wave lasted as long as its most starved generator needed. That fits the first run, in which 27 generators ended between 90 and 215 s and three never did. A limit in the servers would have slowed all of them alike.
Real phones share no processor, so this part of the figure measured only the drill.

**Shards now take over each other's sleepers.** Each keeps a roll of its sleepers' next steps. A process takes steps from its own roll, and from the others' when that has none. A sleeper's own shard still judges it.
A step that has been out for 3 s may go to a second shard once no fresh one is left, since a starved process sits on the hundreds that it has begun.

That second loan could flatter the servers, as a hedge that no phone makes. So a step that a server has refused is not lent again for 45 s, no step goes twice in a row to one shard, and the report counts the steps that were done twice.
Our first version saw only the refusals that reach the app, and the client repeats a refused request by itself for two minutes. For the same reason **every earlier report's `calls_repeated` left out nearly all refusals.** The meter now counts them.
Both outcomes of such a step are judged. Times are now taken when the outcome reaches the sleeper's shard, which is a little later than before.

| `small.toml`, 6,000 sleepers, with one of the two processes stopped for nine tenths of the time | Final head, s | Closed, s |
| --- | ---: | ---: |
| Each shard keeps to its own | 6.3 | 45.2 |
| They share. The other shard closed 2,880 of those 3,000, and 176 steps were done twice. | 2.6 | 11.3 |

That is one run each. Exporting and restoring a state between the two steps cost nothing that we could measure: 3.69 and 3.70 ms a sleeper, side by side.

## The slow start

An edge that lacks the landmarks gets a closing in 98 kB, and one that has them in 16. Two things kept it waiting.

- **A landmark took its memory from monitoring's pool,** which a wave fills. A refusal made the edge wait for 512 more uses, while the longer answers kept the pool full. We found this by reading, and a test shows the refusal. It now takes the memory of tops.
- **An edge fetched one landmark at a time,** 64 answers apart, so a slow server delayed them all. It now has up to four under way, 16 answers apart. In a wave of 8,000 that took the mean from 73 kB to 60. A longer wave gains the same bytes in all, so less for each sleeper.

## The next limit may be monitoring's memory

A closing holds about 200 kB while it waits for peers, and monitoring has 64 MiB on a lookup server of any size. That is 335 closings. Each of 14 servers must close 1,200 a second, so it starts to refuse once they take 280 ms on average.
With the batch intervals of 14 servers, a whole sleeper took 116 ms here. With one of three servers stopped for 0.6 s in each second, a closing stayed about 100 ms in a healthy one, and none was refused. So we left that memory alone.
`keyferry_http_held_bytes` shows how near a server is.

## The method for the rest

One cluster had 160,000 accounts, 4.7 million heads, and three lookup servers for each log. A private build made them gather their history. It ran on four cores of an Intel machine with a load of up to 45.
The same work took a tenth more or less from minute to minute, so two generators ran side by side against it. `--profile` now also profiles the sleepers' process.

## A cheaper phone

| Of a sleeper's time in its generator | Before | After | Change | Who gains |
| --- | ---: | ---: | --- | --- |
| Prefix proofs | 20% | 16% | A proof's paths are hashed side by side, and a `Memo` keeps the proofs that return | The first needs the vector code, and the second a `Memo` |
| Log proofs | 14% | 7% | The distinguished heads come from the one pass that checks the proof, which saves 4%. A `Memo` keeps the tree's nodes. | Every phone gains the first |
| VRF proofs | 14% | 11% | Sleepers' proofs wait up to 25 ms for a full batch | The drill |
| Bytes allocated | 970 kB | 540 | The edge expands a batch in reused buffers, and copies it once | Every edge |

Both columns are shares of the earlier total, from profiles that we scaled by their checks of tokens. **Side by side a sleeper took 3.93 ms in place of 4.83, and a lookup 420 µs in place of 452.** The floor of a lookup is 130, so that is still far off.
Its profile is flat. At full size it was 19% prefix proofs, 15% expanding, 13% VRF proofs, 8% allocating and 7% system calls.

**What lost** was a cache of single prefix nodes (c97ae6c2). It halved their hashing, from 17% to 9%, and then spent 14% waiting for its own memory. Our guess had been that an address which is known early would hide that wait.
The log tree's nodes stay, since all phones use the same thousand or so. We also expected pairs to halve the hashing. They gain far less on a core whose other thread is busy.

### Why no verdict changes

- **Paths side by side.** The checker visits the same nodes, takes the same elements and makes the same refusals. It only puts off the hashing, and then does that from the deepest level up. Each node is written over the value of the first search under it.
  Nodes of one level have no search in common, and the one node that reads a value is its parent. Searches that share an end are compared before anything is written. The response's bytes are never written.
- **The caches** return a result only if every byte of its input equals the stored one: both children and the level, or the results, the elements and the lookups. The fingerprint only picks a slot. A refusal is never kept, so a dishonest log can cause only misses.
  What is done with a root or a head afterwards, such as comparing it with the signed one, is not cached.
- **The distinguished heads** are the same subtrees' heads, from the same pass whose root is checked against the signature. A size that lacks one is still refused.

The old and the new checker gave the same root or the same message on three million random proofs, of which 100,000 were valid, with and without the vector code. Removing any one comparison from a cache fails a test.
The search for dishonest logs found nothing in the traces 90,700,000 to 90,700,999. Its phones have a `Memo`.

## The servers

With the landmarks in place, a sleeper costs the old log's lookup servers 1.7 ms and the new log's 1.1, upkeep included. **The aim of 1.7 ms in all is missed.** We removed only the copying of stacks, which was 3% of that.

| Of those 2.8 ms | Share | What stands in the way |
| --- | ---: | --- |
| Reading earlier paths | 20% | Half of it is hashing the levels that no file stores. Storing them is a new format. |
| The owner's token, once in each log | 13% | It is the standard library's Ed25519 and JSON. |
| Planning and writing proofs, and the present trees | About 25% | No function has over 3%. |
| Sockets, scheduling, compression, routing and upkeep | The rest | Likewise. |

A sleeper still makes four requests that reach a server: the seal, a batch in each log, and the new log's anonymous heads. Its bytes here are 13, 16, 19 and 3 kB.
Those are the bytes from the servers to the edge, but for the seal. The edge restores the landmarks' hashes, so the old log's batch would reach a phone as 72 to 162 kB in the six that we traced. The drill does not count that.

Compression has nothing left to give: the best that Zstandard could do was 8% shorter than Snappy, in 80 times the time or more.
