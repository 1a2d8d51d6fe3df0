# What a wave of sleepers costs

The targets are 2 million sleepers with a proof to the final head in 10 s, all closed in 120 s, and
500 kB each. Figures here are from a shared 32-core machine at a load average of 30 to 70, with
400,000 accounts and all 47.3 million heads.

## Making sleepers

A sleeper must hold what a phone would hold, or the drill tests nothing. Writing that state directly
would have been a second client. So the real one runs, over a transport that has replicas answer at a
past head. The fleet signs that head with the log's key. Signatures are deterministic, so it is the head
that the log signed at that size, or would have.

At first each sleeper had a head of its own. Preparing 20,000 took 239 s on 8 cores, which another
drill was using too. Each new head has about a dozen frontier entries that no replica has cached, and
each replica that a contact lives on must work them out. Now 100 sleepers share a head, and 20,000 take
30 s on 16 cores. They return in random order, so that they do not warm the caches for each other. Their
proofs to the final head still read fewer distinct pages than 2 million heads would.

## The bottleneck was not where we planned for it

The store was designed around some 50 distinguished entries that every sleeper reads. Those are cheap.
The cost is in the versions that a sleeper missed, 2.5 on average. To show one, a replica proves the
label in the frontier of the tree just before it, and then in its ancestors up to a distinguished entry.
That is about 20 entries that no other phone wants. Each needs the tree above the partitions, which we
do not store: it is rebuilt from the roots of all 256.

In the first profile, 48% of a replica's time was in serving those roots, and 11% in joining them.
We measured changes on 1,500 sleepers catching up with no move, on a cell of four, twice each.

| | Server time a sleeper | Kept |
| --- | ---: | --- |
| One call to each mate for each entry | 63 ms, 63 ms | |
| All of a response's entries in one call, and held until it is built | 35 ms, 36 ms | Yes |
| That, and secants in place of bisection to find a root in its history | 43 ms, 44 ms | No |

Asking once also saves some ten round trips in a row for each answer. And the old code looked in the
cache for every key, so a top that another request evicted was gathered again within one response.
The same change added a cache for the last hour's entries, since every sleeper needs those around its
tombstone. That bench has no move, so it does not measure this.

The secants were a wrong guess. Cache misses in the bisection were 30% of the profile, and five secants
make fewer reads. But alone in a benchmark they took 500 ns against 130 in lists of 7,800, and 1,740
against 520 in lists of 780,000. Probably the first steps of a bisection stay cached, and neighbouring
entries share the later ones. We did not commit it. The store has a simpler interpolation, which it uses
only for long lists: see [storage-layout.md](storage-layout.md).

## The drill

`drill wave --scale 0.01` at 9dc1967: three cells of two replicas for each log, with the servers and the
phones on the same 16 cores, under 2,000 lookups and 30 updates a second.

| | |
| --- | ---: |
| Sleepers closed | 20,000 of 20,000 |
| Violations | 0 |
| All have the final head | 5.3 s |
| All closed | 59 s |
| Bytes a sleeper: mean, median, 99th percentile, most | 413 kB, 283 kB, 2.4 MB, 83 MB |
| Sleepers over 500 kB | 15% |
| Lookups, p99 in the worst 10 s | 1.1 s |
| Lookups missed | 430 of 264,038 |

The cores were saturated during the wave, and the phones shared them, so the lookups' waits say little
about the servers' shedding. With `--in-flight 0`, 3,000 sleepers in two shards asked at once. Over two such
waves the replicas refused 3,247 requests as overloaded, and every sleeper closed.

## The misses at that point

**Bytes.** The draft has an owner check every version, so the cost grows with the versions missed, and
the busiest accounts have thousands. No sleeper can skip them without giving up what monitoring is for.
These bytes are without the compact encoding.

**Time.** At 36 ms each, 2 million sleepers are 72,000 core-seconds, or 9 minutes of 128 cores. Cores
that are not shared should do better, but we do not expect the factor of five that the target needs. Reading 256 roots
for each entry was still a third of the last profile, which had the secants. The next step would be to store the history of
the tree above the partitions, at one or two levels, so that an entry costs a few dozen reads. We
have not built it.

## The second attempt

The bench is now a sealed cluster of a million accounts and 47.3 million heads, with one cell of four for each log.
4,000 sleepers return, 64 at a time, with the compact encoding and next to no lookups. Everything shares eight
cores of a machine whose load average was 20 to 65. The data is in memory, and there is no real network.
The cluster's seed is also the sleepers', so the runs repeat one sample. Ranges are of three runs.

| | c9b4638 | [Recaps](recap.md) | 874c0a3 |
| --- | ---: | ---: | ---: |
| Old log, ms a sleeper | 52.1 to 53.7 | 24.5 to 28.6 | 14.8 to 17.1 |
| New log | 8.4 to 9.4 | 4.4 to 5.4 | 4.3 to 5.0 |
| Phone | 13.4 to 14.0 | 10.8 to 12.0 | 6.5 to 6.9 |
| All closed, s | 64 to 66 | 44 to 50 | 18 to 20 |
| Mean, kB | 295 to 303 | 235 to 238 | 231 |
| The busiest sleeper, MB | 102 | 101 | 89 |
| Preparing, s | 8.6 to 9.8 | 7.3 to 10.5 | 3.4 to 4.2 |

This sample has one sleeper who missed thousands of versions, and so overstates the mean. With 40,000 sleepers, in
one run at 23eb848, each cost 7.9 ms in the old log, 3.5 in the new and 4.8 on the phone. They took 200 kB on
average, and 1.1% took over 500.

### Tops of past entries (5e1340e)

We had meant to store the top's history. A history at one more level would cut the reads for an entry from 256 to about
100, since each key still needs its own sixteen, and it changes the file format. We made the reads cheaper instead.

- A mate reads each partition once for all of a response's entries, and only when its root has changed. It
  rehashes just the nodes above those.
- It joins the partitions that no key descends to, and sends a few nodes in place of all its roots. The requests share
  calls, as paths do, since a packet costs more than either.
- Such a top cannot be cached. So a replica asks for the whole of one that is recent, is at level 14 or
  above, or was wanted before. That last rule serves the frontiers of past heads while sleepers are prepared.
- Interpolation had assumed that a history grows evenly, but a directory's grows ever faster. Keys are random, so
  all nodes of one level share a curve. 65 points of one history now start the search in all the others.

Reading roots went from 25% of 25 ms to 8% of 15. We did not measure the four steps apart.

### The busiest sleeper (dca0e61)

It decides when all have closed, and took some 35 s after the others were done. A round learned of 64 versions, but a
monitoring response has room to follow about eight. Each new version also sorted the keys of all before it, since
an owner forgot nothing while it closed. Now the rest of the map goes as contact monitoring in the same batch, and an
owner forgets what lies before the last entry that is distinguished in the usual way. It takes about 10 s after the others.

Its bytes stand. A version costs about 20 kB: a dozen entries, with a ladder of up to 24 keys. An extension could
leave out of an owner's ancestors the versions that an entry to the left has shown. We have no argument that this is sound.

### The proof of the final head (7713ac1)

`Refresh` asked for the seal and the successor in a batch. The seal alone is a plain search, which an edge sends through its
pipeline. 4,000 proofs went from 0.57 and 0.68 s to 0.32 and 0.35. A phone now learns of the successor when it monitors.

### Preparing (8e21764)

Each sleeper looked up eight contacts at its past head. But a version that is older than a window is in a distinguished entry,
and leaves nothing to monitor. The population tells which those are, so we skip them. The median sleeper's bytes on
its return were 178 kB before and after. What we lose is the check of those past answers. A sleeper now costs 4 ms of
the servers and 2 of the generator to prepare. The generator holds about 10 kB for each that is awake.

### Lookups during a wave

We had believed that monitoring was refused before lookups. At full size, a few devices that caught up on thousands of
versions took 30 to 70% of lookups with them for 70 s. There were three faults.

1. The gateway knew monitoring by its operation, and everything that a sleeper sends is a batch (59d87ac).
2. Monitoring shared calls to mates with syncs, and their patience of 300 ms. A time-out does the work again in
   another cell, and makes lookups avoid the mate too. We found that by reading (23eb848).
3. Admission counted requests. One can be 64 versions at some 6 ms each, most of it on mates, who admitted everything.

So tasks now take turns to compute, for their own replica or a mate, and give the turn up while they wait for the network.
One replica on four cores served 8,000 lookups a second while sleepers monitored, 200 at a time. Each row is one run.

| Cores for monitoring | Sleepers a second | Lookups' p99, and in the worst 10 s | Missed |
| --- | ---: | ---: | --- |
| All | 780 | 532, 1,008 ms | 205 in one second that we saw |
| A quarter (73bc94b) | 290 | 39, 58 ms | None |
| Half, and an eighth while lookups are slow (874c0a3) | 490 | 84, 96 ms | None |

The generator was up to 60 ms late, which the waits include. We kept the last row, since by our estimate a quarter could not
carry the new log's part of a wave in 120 s. A log with no lookups, such as a sealed one, has no limit.

This protects only the lookups of the same process. With eight replicas of both logs on four cores, the p99 during a wave
was still 0.4 to 1.2 s, and lookups were missed as the sleepers returned. Their proofs of the final head are searches, and are not shed first.

### What gained nothing

We committed none of these.

| Try | Result |
| --- | --- |
| Start a search of a history from the span that was found last | 14 and 15% of the profile, against 14 and 15% |
| Hold all monitoring for the second round, so that a compact reply has the log tree's part once | 231 kB against 235 |
| A better compressor | Of 108.9 MB of replies Snappy leaves 70.6, and removing every repeated hash would leave 68.0. |

### What is left

About 11 ms of the servers for a sleeper is 22,000 core-seconds for 2 million, or 180 cores for 120 s, before the
network and the disk. No part of the old log's profile is now large: paths are 27%, the log tree 11%, roots 8%, and
most of the rest is moving bytes. One sleeper in a hundred is over 500 kB, and must be while each version is checked.

That last sentence was wrong: see [closing in one descent](owner-close.md), and then [the wave on lookup servers](wave-on-lookup-servers.md).
