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

## The misses

**Bytes.** The draft has an owner check every version, so the cost grows with the versions missed, and
the busiest accounts have thousands. No sleeper can skip them without giving up what monitoring is for.
These bytes are without the compact encoding.

**Time.** At 36 ms each, 2 million sleepers are 72,000 core-seconds, or 9 minutes of 128 cores. Cores
that are not shared should do better, but we do not expect the factor of five that the target needs. Reading 256 roots
for each entry was still a third of the last profile, which had the secants. The next step would be to store the history of
the tree above the partitions, at one or two levels, so that an entry costs a few dozen reads. We
have not built it.
