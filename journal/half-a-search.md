# Half a search, and half an epoch

## The problem

To fit in 128 cores, one of the old log's six lookup servers must answer about 36,000 searches a second while it applies a move's leaves.
[The run on 234 cores](the-whole-story.md) took about 80 µs for a search, apart from VRF proofs and monitoring, and 0.7 core for applying. Its profile led with
waits for memory, hashing buckets, and moving lists to fresh memory.

[The benchmark](cheaper-search.md) showed none of that in proportion. It asked for each label once, at one head, in a sixteenth of the shards. So we first
gave it a quarter of the shards, the drill's Zipf law, popular labels with hundreds of versions, and a move that goes on (c03dd0a). Its profile then had the real one's shape, at half the cost.

We also timed the memory itself, with random reads of 8 GB on a busy AMD EPYC in a virtual machine:

| | Small pages | Huge pages |
| --- | ---: | ---: |
| One read that depends on the last, ns | 471 | 302 |
| Each of 64 that do not, ns | 57 | 29 |
| Each further line after one of those, ns | 18 | 14 |
| First writing a gigabyte, s | 2.0 | 1.2 |

So a round of dependent reads costs as much as twenty lines, and memory that the heap has given back costs far more to write than to copy.

## What we did

| Cost | Change |
| --- | --- |
| Lists were moved to fresh heap memory, which faulted, and lay in small pages | Nodes and lists are cells from a pool of 36 MiB slabs in huge pages. Lists grow by chunks. Packing copies them to cells that are already mapped, and readers wait only for the exchange. |
| Each older value was compared with the list of kept entries | The frontier's entries are the first bits of a size, so two shifts say whether any is in a range. |
| A search touched eight levels whatever it needed, and each list from its start | It touches the levels below the asker's tops, and the part of each list where its entries must be. |
| Each key's bucket was hashed alone, with many odd hashes left over | One batch for all the keys. Planning takes the leaves in order, without recursion. |
| A popular label's proof was kept for one head only | A key's *trail* through its bucket is kept until the bucket gains a leaf, which takes minutes. |
| A record took a map's chain of reads, and then one for each field | Open addressing, and the record's lines together. |
| A move goes through a sixteenth of the tables at a time, and each was compacted at every other epoch | A table has a turn in one epoch of 31. |
| Laying a shard out hashed each bucket again for each kept entry | Once for each change, and not at all if the shard keeps its levels. |

## Results

c03dd0a and 4e56d79 ran side by side, twice, on a machine whose 32 cores had a load of 80 to 110. The figures are processor time, in µs. The answers' mean length was the same to the byte.

| | Before | After |
| --- | ---: | ---: |
| Old log, a search for an edge server | 37, 41 | 25, 26 |
| The same for a phone | 46, 46 | 33, 34 |
| New log, for an edge server | 20, 21 | 14, 16 |
| The same for a phone | 24, 24 | 18, 19 |
| Old log, applying a leaf | 10.4, 11.9 | 5.9, 6.8 |
| New log, applying a leaf | 8.9, 9.0 | 6.3, 6.7 |

Loading a leaf late in the move took 0.33 µs against 0.44, in one such pair.

3b59d93 then ran at full size [on 128 cores](on-128-cores.md). Early in the move, one old server's profile gave about 36 µs a search, counted as the 80 above was, and taking its searches to be a sixth of the load.
Three of them spent 0.23 to 0.41 core applying, though at 27,000 labels a second and not 40,000. A restart late in the move loaded in 92 s.

## Trails

With trails a search took 24.2 µs in the old log, and without them 27.4. In the new log it was 13.4 against 15.3 (one pair each, side by side on a busy machine).
About 35% of the old log's keys were recalled, and 60% of the new log's, apart from the searches that the cache of whole proofs answered.

We chose the trail over two larger things to keep, on paper. A label's encoded proofs for the older entries depend on the tops that each asker holds,
and leave the absent keys' buckets to be hashed for the newest entry anyway. A whole lower path changes at its upper end every few seconds in a move.
A trail depends on one bucket alone, serves every form of answer, and two numbers tell whether it still holds.

## Memory

With six servers each holds a third of the records. We calculated that the old log would end its move at 30.0 GB, in a budget of 30.3. The trails first took 0.27 more of that. But the cache of proofs had reserved
its worst case, 64 kB for each slot. It now counts its bytes, and the two share what it had alone.

That was found too late for that run on 128 cores. Its servers held 23.6 GB before the move, 28.7 at 60% and 29.8 at 85%, where the move waited for memory as it should. The forecast for the end had been 29.5.
A server that was restarted held 0.7 less, which was the others' garbage. Monitoring also needs some of the machine for the system's cache, so 2 GB had to go.

| Option | Saves, GB | Verdict |
| --- | ---: | --- |
| Pack shards and tables sooner as the store fills | 0.5, by calculation | Chosen, and done first (4e56d79). |
| **Drop a shard's lowest level when the store is nearly full** | Up to about 2.3, from the benchmark | Chosen (a00fea0). Shards already changed their buckets with the memory to spare, and the levels above keep their hashes. |
| Keep no older values on the level above the lowest, and hash them from its children | 0.75, by calculation | Not built. It would cost a search far less, but saves too little, and every reader of a node would have to hash. |
| Leave out the three bytes of a key that its bucket implies | 0.6, by calculation | Not built. Leaves are shared by pointer with the code that reads the past. |

Dropping the level has a price. With every shard changed, a search took 34 µs in the benchmark where it had taken 24 to 26, and a leaf about 12 µs where it had taken 8. Those were separate runs on a busy machine.
So shards change one by one from 91.5% to 94% of the budget, and we expect two thirds of them to by the end of a full-size move. A seventh server would spare them all.

We did not move the arrays out of the heap. Leaves and records are read after their lock is let go, so they need the collector. Cells are not, and a slab on the heap serves them as well as a mapping would.

## Wrong guesses

- We expected the leaves and records to need huge pages too. Before the pool, collapsing the whole heap took a search from about 40 µs to 31. After it, it changed nothing that we could measure.
- We expected trails to save a sixth of a search, and they save an eighth.
- Touching the log entries that a phone's view needs, together with its record, gained 1 to 3%, which was within the noise. We left it out.
- Touching the lists before reading a level of a top made that slower, 44 ns a node against 30. The processor already overlaps those reads, and a top needs one value of each list.
- We took the forecast's 90 bytes a leaf for a bound, because the benchmark gave that. At full size the servers passed the forecast before the move was over.
- We took hashing to be much of the two minutes that a restart took. It was about 105 s of one core, spread over eight.

## What is left

No part of a search is now over a fifth of it. One more stored level would halve the hashing, for memory that the old log's servers do not have.
An absent label's VRF proof is made alone, and is a tenth of all proving.
