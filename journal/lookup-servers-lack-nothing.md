# Lookup servers lack nothing

## The problem

Release 0.5.0 collapsed at full size when owners' questions fell on the voters. A lookup server had only each label's last
value, and only a sample of earlier trees. It fetched the rest from replicas, which then voted late. Its sample, the *past*,
was in scratch files that took minutes to build after each start.

We wanted no read of a healthy cluster to reach a voter. [The paged tree](leaves-in-pages.md) had durable history, but
no earlier values, no top above the partitions, and a sleeper's key cost five times too much.

All times below are single runs on a virtual AMD EPYC with a load average of 50 to 180 from other work.

## Earlier versions

Each shard of fronts has one more file, to which a sweep appends the versions that were superseded. A label's records are
the leaves of a tree with sixteen children to a node, whose unfinished edge lies beside the label's front.

| Option | Outcome |
| --- | --- |
| **That file** | A record is written once, with 12.5 bytes of index and checksum. One of 3,550 versions took 10 µs to read. |
| Each version as one more front | Not built. Every sweep would rewrite every value, and they would dilute the cache. |
| Sorted runs in a store of their own | Not built. It needs a second manifest, budget and erasure. |
| A chain with skip pointers | Not built. A binary search would take over 100 dependent reads. |

The tree does not look inside a record, so voters can store what their digests need. A lookup server stores the VRF proof,
the opening and the value. It leaves out the proofs of versions 0, 1, 3, 7 and so on, which the front keeps for good. We
calculate that this saves 7 GB of 50 at full size.

The latest front and its records give a label at any size. So a slow proof no longer loses its head, and that refusal has gone.

| A label's versions | 355 | 3,550 | 14,200 |
| --- | ---: | ---: | ---: |
| Versions read for a search for the middle one | 17 | 23 | 27 |
| For the first page of closing | 250 | 276 | 300 |

Versions come by a *backfill* after the load, so that searches start first. **Replicas of 0.5.0 cannot give them.** Their
only call for earlier values takes a label, and a loading server has only hashes. During an upgrade such questions go to
replicas, within the voters' budget, until one replica of the partition is upgraded.

## Earlier trees

A shard's *table* has its nodes' values at the last 48 distinguished entries. It takes 27 bytes a leaf, beside 124 for tiles.
A reader also keeps the last tile that it hashed, and hashes only what differs at the next entry.

| A phone's paths, µs | The past | The tree | The past, not cached | The tree, not cached |
| --- | ---: | ---: | ---: | ---: |
| Closing, 6 keys | 275 | 263, 228 | 467 | 1,162 |
| Two missed versions, 4 keys | 391 | 291, 354 | 586 | 1,110 |
| A contact, 4 keys | 177 | 236, 213 | 515 | 1,421 |
| A tombstone, 2 keys | 464 | 331, 360 | 976 | 872 |

The two benchmarks have like shapes, but not the same entries, and the tree's leaves out the top eight levels. An uncached
closing first took **29 ms**, since each fault read 8 MB around it. History is now mapped with `MADV_RANDOM`.

A landmark is a level of 16,384 nodes. By paths that is 8,192 searches, and 32 rounds for a server that gathers. It is now one call to each peer.

### The top: a wrong guess

We first reused a replica's cache of tops, since joining one takes only 0.4 ms, and `drill wave` showed little of it.
`drill overload` then failed. An owner who has missed a few versions needs dozens of entries that few others want, so
joining was most of its cost, and only 2,600 of 9,500 owners finished in 90 s.

A complete durable top would take about 10 GB, by our calculation. So a server joins a run of 128 entries when one is wanted, or
1,024 in a quiet log, and keeps them in a ring file in which each top shares its unchanged subtrees with the one before.

| `drill overload --phases before --seed 7`, on three cores | Owners drained after, s | Veterans who finished, of 8 |
| --- | ---: | ---: |
| The past, with 6,954 calls to voters | 39.3 | 0 |
| The ring file | 25.0 | 2 |
| And longer quiet runs, and a cache of versions' steps and leaves | 25.3 | 5 |
| And one turn for a run of a batch, tables in small shards, and one checksum for each block | 14.5 | 4 |

The machine's disk was slow during the first row. The second row failed the veterans' strike, and the third the owners', by
lookups' p99. The last passed both. In it a third of a veteran's cost was still the first joining of tops.

### Gathering against mirroring

A server that lacks a partition's history asks its keepers, through the code with which a cell of replicas gathers.

| `drill wave`, servers' ms for each sleeper | 0.5.0 | Mirrored | Gathered |
| --- | ---: | ---: | ---: |
| Eight servers in each log, scale 0.002 | 4.7 | 8.3 | 13.2 |
| Five servers, scale 0.001 | 4.2 | 5.8 | 5.9 |

Only the 5.8 has the ring file. In the second row this release's servers served both logs. No read reached a voter in
any of its runs there. The first row had about 30 processes on three cores, and under 100 sleepers a second, so few calls were shared.
**A sleeper still costs more than in 0.5.0, and we have not found all of the difference.** In one profile, earlier paths were under a
fifth of a lookup server's time. In that run every node stalled at once, and 16 reads went to voters.

So a server mirrors while its disk has room, and gives that history up when it has not.

## Bytes

A version takes 90 bytes for its leaf, 151 of history, and up to 112 for its record, beyond its value. With five versions a
label that is about 320 in all, and for a long history 353. Ed25519 adds up to 30. We had aimed at 330.

This is what each server holds after a full-size move, extrapolated from files at scale 0.004 and from partitions of full depth.
A test machine has volumes of 25.8 and 8.6 GB, and 34 GB of memory.

| Servers for both logs | The old log's share, GB | The new log's | Mirrored pages, in memory |
| ---: | ---: | ---: | ---: |
| 10 | 29.2 | 7.6 | 22 |
| 11 | 26.8 | 7.1 | 23 |
| 12 | 24.8 | 6.6 | 23 |
| **13** | **23.4** | **6.3** | **23.5** |

So two copies are now spread over up to 23 servers, where twelve had three. The ten servers of 128 cores do not fit. One
copy of history would, but a lost server would then send most monitoring to the voters. With thirteen, about 3.5 GB
of memory is left to cache 10 GB that searches read. No such run has been made.

## Why it is safe

**No wrong answer.** Each earlier value is checked against its leaf's commitment before it is shown. Each top is compared with
the log's entry when it is joined, which also checks which entry added each leaf. Other hashes are computed from the leaves,
have checksums, and are scrubbed. A peer's paths are trusted as a replica trusts its cell's.

**An erasure in a running log** is a write in an epoch.

1. A reader takes the greatest erasure among the label's fresh writes, so it shows no erased value once that epoch is applied. A server confirms only after that.
2. The write stays in the shard's tail, or the journal, until a sweep has written a new file without the values. That sweep removes the old files after the manifest is replaced. So a crash only repeats it.
3. A backfill writes a shard as of a settled size, from a donor that has reached that size. So the donor has applied every erasure that the shard has forgotten. Later ones are still fresh, and make the shard due again. A page that was fetched for an earlier size is dropped.
4. A backfill that fails removes its files. It waits for no donor for more than five seconds a call, since the partition's purges wait for it.

**An erasure in a sealed log** is a record in a later log.

1. The server keeps no list on disk. It reads them all after each opening of its store, so an old disk or a stale donor revives nothing.
2. It shows an earlier value only under the sealed lease, and only if the last reading succeeded for this very store. Each renewal of the lease follows a reading. So it has every erasure from before its lease was asked for.
3. It confirms only after a reading of its own.
4. A withheld label is marked before its shard is, and a sweep passes on any mark that it did not count. A shard that is being backfilled is always marked. So some sweep that knows of the label rewrites its shard.

A failed reading does not end the lease, as it does on a replica. The server passes those questions on instead, since later
logs' replicas of 0.5.0 refuse it the records.

We took out nine of these guards, one at a time. The tests missed three: the confirmation's reading, the mark during a
backfill, and the dropping of a page. Each now has a test of its own.

## Not done

- Nothing has run at full size, across machines, or with history on a cold disk under load.
- A veteran's long batch is still refused in part under load, and its work is repeated.
- If a server leaves the cluster file, its partitions have one keeper until the others restart.
- Replicas still serve excerpts and whole paths, for lookup servers of 0.5.0.
