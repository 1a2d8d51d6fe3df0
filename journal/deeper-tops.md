# Deeper tops, and landmarks

## The problem

Late in the move a lookup took 8.4 kB, against a target of 6, and [the short form's model](short-form.md) gave about half of that. A byte costs a lookup server about 6 ns, tunnels included.

## What the bytes are

We ran the real prover on that model with the tops that an edge really holds, at 6,250 searches a second, in a move of 36,000 leaves a head. A search reads ten entries. It shows each version that exists in the first,
**but each absent rung of its ladder in all ten**. So its length follows the zeros in the version's number. The drill updates its popular labels most, so they should have many versions, though we did not count them. Bytes of one search:

| Versions | Head, value and VRF proofs | All, as it was: 18 levels | 20 levels | 22 levels | 20, by lifetime | 22, by lifetime |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 561 | 2,927 | 2,476 | 2,127 | 2,120 | 1,680 |
| 4 | 953 | 7,758 | 6,380 | 5,275 | 5,331 | 4,001 |
| 7 | 1,017 | 4,527 | 3,806 | 3,193 | 3,454 | 2,750 |
| 20 | 1,377 | 10,910 | 9,026 | 7,490 | 7,603 | 5,702 |

Nearly all the rest is siblings between a top and the leaves. The last two columns give a new top 2^(14 + *k*) nodes at once, for an entry that lasts 2^*k* heads. We built 13 + *k*, which at 18 levels was 2 to 3% longer,
and fetches half as much. By arithmetic the tops then add about 200 bytes to a search.

## What we chose (ddf3060)

- **A new top is fetched at once, as deep as it will last.** The edge needs no clock for that. A subtree stays on the frontier as long as all those that it replaces did, so it will have as many uses as they had.
- **Tops go to 22 levels,** within `Options.Memory`. Past 16 they come in branches of 256 KiB, each checked against the top that the edge has. A server reads those straight from its tree, and no longer keeps 16 MB for each entry.
- **A server no longer answers with 8 levels because it is reading another top.** That guard was for replicas, which read by paths. We met it when our own fetches ran side by side, and bytes went up by a sixth.
  With 27 edges asking in the same millisecond, it probably explains much of the gap to the model.

At scale 0.01 with no move, where the tree is too shallow for most of this, a lookup went from about 2,800 bytes to 2,550, tops included.

**We paced each top, and should have paced the edge.** In [the first run on 128 cores](on-128-cores.md) a cold edge's old tops all fell due at the same count. For ten seconds a lookup took 8.0 kB in place of 4.2, and its p99 was 38 ms in place of 12 to 19.
Now an edge fetches one branch for every 512 answers, and the shortest-lived top goes first (d4ba342). A new top also comes no longer than a branch, and grows from there.
By arithmetic, 28 edges that each asked for 2 MB at once held up a server's tunnel for 30 ms, every 8 s. Outside those bursts that run took 4 kB a lookup early in the move, and 5.5 to 6.2 at 60%, against about 7.3 before. From 1,130 to 1,530 s into the move one edge saw 5.1 to 6.5.

## A sleeper's bytes (e13becc)

Of a sleeper's closing in the old log, 70% is its own label at a few dozen entries that all phones share, and 28% a reserved label at the same entries. An edge now keeps 14 levels of each of these *landmarks*,
and restores the draft's bytes as it does for a search. In two waves side by side at scale 0.008:

| | Without | With |
| --- | ---: | ---: |
| Sent for a sleeper, both logs | 111 kB | 74 kB |
| Sent for its batch to the old log | 78 kB | 41 kB |
| The servers' time for it | 1.42 ms | 1.47 ms |

**On one machine it saves no time.** Reading the tops takes back what the copying saves, when a server has 20,000 sleepers to share them among and not 330,000. Between machines we expect it to save about half a millisecond.
These are the bytes from server to edge. A phone that asks over HTTP gets as many as before.

- We first chose landmarks by their position alone. That included entries that are not distinguished, whose 8,192 paths would have come from the disk.
- The reserved label's answer stays plain. A server keeps one copy for all phones, and would need one for each edge's list.

## A review

Someone who wrote none of it read the branches, the landmarks and the pipeline's new requests, and fuzzed closings, lists of landmarks and requests for tops for half a minute.

- **An edge kept a top of any size** that a reply could hold, up to 128 MiB, since its name is the server's own word. It now drops one that is larger than it asked for.
- **`FuzzPipedMessages` failed in two seconds,** on a reply whose attachment is empty. That is valid and is read as none, so the target now expects exactly that.
- **No update is sent twice by the transport.** It falls back on HTTP only after a refusal that comes before admission. A broken pipeline is `unavailable`, which the client takes as an unknown outcome.
- **Mixed releases work.** In a wave at scale 0.0005, this edge ran against servers of 0.3.0 and of 9e9f646, and the edge of 9e9f646 against these. Each closed 1,000 sleepers with no miss or violation.
  Those trees are too small for a branch. By reading, an earlier server refuses each one, so the edge asks again every 512 answers and such a top stays at 13 levels until the servers are upgraded.
