# The figures of release 0.2.0

This is what the performance page said at 0.2.0. Its load was [lighter than today's](honest-load.md): the generator remembered every tombstone, and
all its phones held recent heads. [Performance](../docs/performance.md) has the current figures.

## Against the targets

| Target | Measured | | What limits it |
| --- | --- | --- | --- |
| 200,000 lookups and 3,000 updates a second on 128 cores, during the move | On 384 cores, with 192 busy. [128 cores](#on-128-cores) carry less than half. | **Missed** | A busy replica of a cell spends about a core on packets, and a move needs both logs' replicas. |
| Lookup p99 of 10 ms on one machine | 6.7 ms during a move at a hundredth of full size. At a tenth, 11.6 ms with no move. | **Missed** at a tenth | The generator and 20 nodes share 32 cores. |
| Lookup p99 of 25 ms across machines, and 100 ms in every 10 s | 105 and 459 ms | **Missed** | Calls to peers wait for a batch interval of up to 7 ms, and the slowest of eight machines sets the wait. |
| No failed lookup while a replica dies, and a p99 of 100 ms | None failed, at 111 ms | Met, **missed** | The same. The loss adds about 5 ms. |
| A cold lookup for 2.5 times a bare handler's time | 1.4 times | Met | |
| Update p99 of 2.5 s, and 6 s mid-move | 2.1 and 3.7 s | Met | |
| Head age p99 of 2 s | 1.6 s | Met | |
| 40 million labels moved in 20 minutes | 17.1 minutes, at the limit of 40,000 a second | Met | |
| 2 million sleepers proved in 10 s | 20 s | **Missed** | The generators had 2,688 proofs under way, at some 20 ms each. We did not try more. |
| All closed in 120 s, at 500 kB each | 276 s, and 1.8% took more | **Missed** | Reading the trees of past entries, on machines that were 72% busy, and one slow cell. Bytes grow with the versions missed. |
| Writes resume within 3 s of losing a leader | 1.0 to 2.9 s | Met | |
| Sync of 500 with a p99 of 1 s | 0.65 s during the move, and 1.3 s in the wave | Met, but for the wave | |
| 500 bytes of disk a version, beyond its value | 426 in the old log's partitions and 475 in the new's. 513 for the old log with everything. | **Missed** | Each replica of a cell of eight has the whole log tree. Journals are extra. |
| Replica memory within its budget | 4.1 GiB of 4.5, and 4.5 of 5, on machines of 16 GiB | Met there | A 4 GiB machine was tried only with small data. |
| Compact encoding 25% smaller | 35 to 51% | Met | |
| 1 million lookups a second on 1,000 machines | 438,000 on 686 machines, with a flat cost for each | **Missed** | We had no more machines. |

The journal has the profiles and the designs that were tried, for [full size](full-size-again.md),
[lookups](lookups-across-machines.md), [the wave](wave.md) and [disk](label-fronts.md).

## One core

    keyferry-fleet bench all --labels 4000000 --seed $RANDOM

One replica on one core holds a P-256 log of 1.4 million heads, with its files in the page cache, and
answers over plain HTTPS. The machine is an idle virtual one with 32 AMD EPYC cores. Each figure is the
median of three runs at 134e493, with their range. Server time is that of all the nodes.

| Operation | Server, µs | Times a bare `net/http` handler | Client, µs | Bytes |
| --- | ---: | ---: | ---: | ---: |
| Lookup, 1 version | 56 (53–56) | 1.38 (1.30–1.40) | 537 | 8,665 |
| Lookup, 16 versions | 147 (140–150) | 2.38 (2.20–2.48) | 2,035 | 32,647 |
| Lookup, 1,000 versions (labels repeated, so proofs are cached) | 115 (113–117) | 1.21 (1.16–1.56) | 3,816 | 39,339 |
| Lookup, absent | 228 (224–241) | 5.33 (4.92–5.53) | 310 | 8,049 |
| Sync of 500, 450 absent | 91,400 (91,000–91,700) | | 158,500 | 4,419,152 |
| Monitoring after two weeks | 883 (758–899) | | 2,287 | 65,657 |
| Consistency from a bare head | 108 (103–117) | | 859 | 13,767 |
| Update | 586 (569–602) | | 794 | 10,030 |
| Import, one label | 393 (379–444) | | | |

An absent label takes a VRF proof, which also bounds syncs and imports. A new token adds about
100 µs on the server, and a new connection about 400.

The fastest other implementation known to us, katie, was measured at 949 µs for a search of one version
and 3,764 µs for 16, in memory with no network and a million labels. We did not run it ourselves.
It makes 4,620 updates a second on a core, where our import makes 2,500.

From 400,000 labels to 4 million, a lookup's time does not change. The replica's disk goes from
0.32 to 2.7 GB, and its resident memory, mapped files included, from 0.57 to 3.1 GB.

`--compact` takes a lookup among 400,000 labels from 6,970 bytes to 4,545, one of 16 versions from
26,423 to 12,926, and an absent one from 7,592 to 3,757.

### Against the baseline

[The baseline](baseline.md) and 134e493 ran alternately on that machine, three times each, with
`bench all --labels 400000 --requests 30000`. Only the last three rows differ by more than their ranges.

| Server, µs | Baseline | 134e493 | Speed-up |
| --- | ---: | ---: | ---: |
| Lookup, 1 version | 58 (49–59) | 53 (50–59) | 1.1 |
| Lookup, 16 versions (labels repeated) | 127 (117–149) | 119 (116–143) | 1.1 |
| Update | 602 (585–620) | 580 (579–591) | 1.0 |
| Lookup, 1,000 versions (labels repeated) | 211 (180–234) | 84 (79–103) | 2.5 |
| Consistency from a bare head | 385 (365–401) | 112 (95–122) | 3.4 |
| Monitoring after two weeks | 4,477 (4,467–4,689) | 757 (707–820) | 5.9 |

## One machine

A virtual machine with 32 cores runs every node and the phones. Each log has 3 sequencers and
3 cells of 2. The first three columns are at 134e493, and the others at 485ca17 with `--memory 4GiB --warm 10s`.

| `keyferry-fleet drill …` | `move` | `move --updates 3000 --aim` | `wave` | `steady` | `move` |
| --- | ---: | ---: | ---: | ---: | ---: |
| `--scale` | 0.01 | 0.01 | 0.01 | 0.1 | 0.1 |
| Accounts | 400,000 | 400,000 | 400,000 | 4 million | 4 million |
| Lookups a second | 2,000 | 2,000 | 2,000 | 20,000 | 20,000 |
| Violations, and lookups missed | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 24% |
| Lookup wait, p50 and p99, ms | 2.1, 6.7 | 10, 295 | 2.6, 139 | 4.0, 11.6 | 504, over 1,000 |
| Update wait, p99 | 1.8 s | 3.0 s | 1.8 s | 1.6 s | 3.2 s |
| Cores: servers, generator | 8.6, 2.0 | 17.0, 7.6 | 10.7, 3.3 | 9.9, 10.5 | 18.4, 8.5 |
| The move | 49 s | 50 s | 48 s | | 301 s |
| 20,000 sleepers, over 47.3 million heads: proved, closed | | | 0.3 s, 9.7 s | | |

The last column needs more than the machine has, and nearly all its misses are lookups that the generator
never sent. The aimed drill is near that point: with other work on the machine it missed 6%. A wave lasts as long as
its busiest account, and with another seed took 21 s.

At a round trip of 150 ms, on a simulated clock, a lookup takes 150 ms, or 300 for a label that has
moved. Catching up on nine months and a move takes 600 ms (`go test ./client -run MobileRoundTrip -v`).

## Separate machines

These are virtual machines 2 to 3 ms apart. Their traffic passes through tunnels that use their own
cores, about 80 µs a packet, and their processors differ by up to a factor of two. Some lose a third
of their time to their hosts. A real network should be cheaper. [The fleet](../cmd/keyferry-fleet/README.md#many-machines) has the commands.

### Full size

    keyferry-fleet drill wave --spec spec.toml --dir data --shard $I/21 --start-at - --calm 60s --seed 31337

| | |
| --- | --- |
| Data | 40 million accounts, 200 million versions, 47.3 million heads, built in 225 s |
| Servers, of 4 cores and 16 GiB | 56 for the old log, in 7 cells of 8. 35 for the new, in 7 cells of 5. 5 for sequencers and movers. |
| Cores in use during the move | 146 by the nodes, and 192 by their machines, of 384 |
| Load | 200,000 lookups, 3,000 updates and 20 syncs a second, from 21 shards of 8 cores. Each shard has its own unpopular accounts. |
| Violations | 0 in 255 million lookups and 3.9 million updates |
| The move | 40.3 million labels in 1,027 s |
| The wave | All 2 million sleepers closed. They took 241 kB on average, 696 kB at p99, and 277 MB at most. |
| Afterwards | All 40,385,083 labels led to the new log, each with its last saved value |

| Period | Seconds | Lookups missed | Lookup p50 and p99, ms | Update p99, s | Writes stopped, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before the move | 60 | 13 of 12 million | 16, 79 | 1.6 | |
| The move, with no fault | 921 | 1,231 of 184 million | 18, 105 | 2.1 | |
| The old log's leader killed | 18 | 7,777 of 3.6 million | 19, 166 | 2.1 | 1.1 |
| The new log's leader killed | 18 | 5,351 of 3.6 million | 18, 116 | 2.2 | 1.0 |
| A replica of each log killed | 70 | 0 of 14 million | 18, 111 | 2.1 | |
| The seal and the wave | 278 | 5,644 of 37 million | 22, 213 | 1.7 | |

![Waits and labels moved during the move at full size](figures/move.png)

Each point is the median of ten seconds. Dashes mark a killed leader, dots a killed replica, and the shading the wave.

The waits include the generators' own lag, 16 ms at p99 during the move, and half of the misses are lookups that they never sent.
A shard ends its load and starts its final check once its sleepers have closed, so the load was whole only for the wave's
first 147 s. The median shard took 174 s. Each serves 128 sleepers at a time. This is b0c9ca0, four small fixes before 134e493.

### On 128 cores

    keyferry-fleet drill steady --spec spec.toml --lookups N --warm 8s --calm 22s …

The same data and code, on 32 machines. Five run the sequencers, and 27 hold both logs in 3 cells of 9.

![Lookup waits and answers against load, with no move](figures/load.png)

With no move they answer 100,000 lookups a second at a p99 of 96 ms, and miss none. Offered 200,000 they answer 193,000, and offered
300,000 they answer 221,000 while heads stay under 1.8 s old. A miss counts as 1 s. From 150,000 the generators were
160 ms or more late, and two thirds of the misses are theirs.

During a move, 100,000 lookups a second are too many. In its third and fourth minutes 4% were missed, and 16,000 labels moved a second.

### Many machines

Machines of one core, with release 0.1.0. Half are servers, each with a whole copy of both logs in a
[tree of followers](../internal/replica/README.md#follower-cells), and half run 1,300 lookups a second each. **The data is small:**
80,000 accounts and 1.4 million heads. We could not get 1,000 machines, and did not look for the most
that these would carry.

| Machines | Lookups a second | p50 and p99, ms | Nodes' µs a lookup | Their machines' µs |
| ---: | ---: | ---: | ---: | ---: |
| 100 | 58,000 | 2.1, 49 | 214 | 409 |
| 300 | 188,000 | 2.2, 43 | 195 | 372 |
| 686 | 438,000 | 2.4, 30 | 258 | 474 |

The waits are the median second's, with no move running, and under 0.02% of lookups were missed.
The last row's costs are those of its whole run, which went on as follows.

![Lookups a second and the 99th percentile wait, against machines](figures/machines.png)

| On 686 machines | |
| --- | --- |
| While labels moved | Lookup p99 about 300 ms. Head age p99 1.8 s. |
| Both leaders killed | The old log saved nothing for 0.9 s, and 14,000 lookups were missed. |
| A tenth of the servers cut off for 20 s, from phones too | 1.6% of lookups were missed. |
| 19,940 sleepers | Proved in 1.5 s, and closed in 11 s |
| Violations | 0 in 60 million lookups. One shard's report of 338 was not collected. |

## Sizing

3,000 updates a second is taken as a peak. Held for 18 months it would be
[80 TB a copy](past-the-test.md).

1. **A copy** is versions × (475 bytes + a value). Each replica also has 49 bytes for each head, and up to 2 GiB of journal.
2. **A cell** should have as few machines as possible, with [half of a copy](../internal/store/README.md#the-page-cache) in their page caches.
   Give each replica a `memory` of 150 MiB for each of its partitions during a move.
3. **Cells:** at least three, and then as many as the lookups need.

| Shape of cell | Lookups a second for each core, on the machines above |
| --- | ---: |
| A whole copy in memory ([with 0.1.0](topology.md)) | 800 at a p99 of 10 ms, and 1,500 at most |
| 9 machines, with no move | 900 at a p99 of 100 ms, and 2,000 at most |
| The old log during a move, in cells of 8 | 900 at a p99 of 105 ms |
| The new log during a move, in cells of 5 | 1,400 at the same |

Size each log for all the lookups, and give it machines of its own: a replica that has any load takes about a core for its
calls to peers. A leader takes about 2 cores in a move of 40,000 labels a second. A wave costs about
14 ms of the old log's machines for each sleeper.

For example, 40 million accounts with 200 million versions are 120 GB. Eight machines of 16 GiB hold them, and
200,000 lookups a second need seven such cells of 4 cores a machine. The new log needs 35 more machines.
