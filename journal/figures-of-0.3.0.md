# The figures of release 0.3.0

This is what the performance page said at 0.3.0. Its load had no daily monitoring. [Performance](../docs/performance.md) has the current figures.

Keyferry is sized against one load: 40 million accounts with 200 million versions, and 200,000 lookups and 3,000 updates a second,
while every account moves to a new log. The goal is to carry that on 128 server cores. **This release does not.** On 128 cores the updates fall behind.
On 169 the move ends in time, but lookups are refused during its last quarter.

All load is open-loop, over real sockets, with TLS and tokens on. A wait runs from the scheduled send
to the verified answer, and a refusal or a time-out is a miss. In drills [the fleet](../cmd/keyferry-fleet/README.md#the-load) relays as a messenger's edge servers
would, but each lookup has the state of a phone of its own, and half of those phones have never seen the label. It verifies every answer.
Unless a range is given, a figure is from one run.

## Separate machines

These are virtual machines with AVX-512, 2 to 3 ms apart. Their traffic passes through tunnels that use their own
cores, and they share their hosts, so equal machines differ in speed. [The fleet](../cmd/keyferry-fleet/README.md#many-machines) has the commands.
Both clusters ran f605129, and 24 machines of 8 cores made the load.

    keyferry-fleet drill move --spec spec.toml --dir data --shard $I/24 --start-at $T --calm 30s --seed $SEED

| Machines | On 128 cores | On 169 cores |
| --- | --- | --- |
| Voting replicas: three cells of nine, for both logs | 27 of 2 cores | 27 of 3 cores |
| The old log's lookup servers | 6 of 8 cores | 7 of 8 cores |
| The new log's, with the sequencers and movers beside them | 3 of 8 cores | 4 of 8 cores |
| Witnesses | 1 of 2 cores | On the last of those |

A bare TLS exchange between the larger cluster's machines, of the same size and at the same rate, has a p50 of 2.4 ms and a p99 of 6.5.

### The move on 169 cores

The move took 17.5 minutes, at its limit of 40,000 labels a second. There was no violation in 217 million lookups and 3.3 million updates, and afterwards
all 40,327,326 labels had their last saved value. The servers' machines kept 102 cores busy, and the generators' own lag was 2.4 ms at p99.

| Period | Seconds | Lookups missed | Lookup p99, ms | Updates missed | Writes stopped, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| The first 78% of the move, with no fault | 570 | 24 of 114 million | 34 | 0 | |
| The old log's leader killed | 20 | 292 | 18 | 0 | 1.2 |
| The new log's leader killed | 20 | 0 | 17 | 0 | 1.5 |
| A replica of each log killed | 30 | 0 | 19 | 0 | |
| One of the new log's lookup servers killed | 50 | 8,982 | 55 | 0 | |
| One of the old log's | 140 | 666 | 40 | 0 | |
| **The last 22%** | 253 | **2.55 million of 51 million** | **1,327** | 466 | |

![Waits and labels moved during the move on 169 cores](figures/move-0.3.0.png)

Each point covers ten seconds, and the dashes mark the faults. Over the whole run, 1.2% of lookups were missed, so its p99 is over a second.
In the last quarter the new log's four lookup servers ran out of processor time, three of them sharing it with the sequencers.

### The move on 128 cores

This move was not finished. For its first two minutes nothing was missed, with a lookup p99 of 43 ms. Then the voters fell behind with the proofs
that owners need before they write. From the tenth to the fifteenth minute no lookup was missed and their p99 was 26 ms, but **38% of updates failed**, and the move
had slowed to 8,000 labels a second. While one of the old log's lookup servers was down, 1.8% of lookups were missed. With the move paused, the updates recovered
within a minute. There was no violation. [The journal](voters-at-full-size.md) has the profile.

### The wave

After the seal, 48,000 sleepers returned to the cluster of 169 cores under the whole load. We did not run 2 million, because these voters
prepared only 600 to 1,600 a second. All had the final head in 1.6 s and had closed in 51 s, with no violation. At that pace 2 million
would take 35 minutes. Lookups were overloaded from before the wave began, and 31% were missed. On 138 cores, under a tenth of the lookups and a hundredth of the updates, the same number closed in 29 s.
There the voters set the pace, reading past entries of both logs.

## Against the targets

Waits are those of the first row above, unless a row says otherwise. [One core](#one-core) has its own targets.

| Target | Measured | |
| --- | --- | --- |
| The whole load on 128 cores, during the move | Not held on 128, nor to the end on 169 | **Missed** |
| Lookup p99 of 25 ms, and 100 ms in every 10 s | 34 ms. The worst 10 s of the run had 1.9 s. | **Missed** |
| Lookup p99 of 10 ms on one machine, at a tenth of full size | | Not measured |
| No failed lookup while a server dies, and a p99 of 100 ms | The p99 was at most 55 ms, but lookups failed in three of five faults | **Missed** |
| One round trip for a first lookup of a moved label | One, if the phone or its edge server [guesses](../docs/client.md) that it has moved | Met in part |
| 80% of capacity at five times the load, and one token at most doubling others' p99 | See [overload](../internal/transport/admission/README.md) | Met in part |
| A restarted lookup server is back in 2 minutes | 33 s for the new log. For the old, 101 s on 169 cores and 127 s on 128. | Met on 169 |
| Update p99 of 2.5 s, and 6 s mid-move | 3.4 and 4.8 s. In the last quarter, 8.1 and 12.3. | **Missed** |
| Head age p99 of 2 s | 1.7 s, and 2.2 over the whole run | **Missed** |
| 40 million labels moved in 20 minutes | 17.5 minutes | Met only on 169 |
| 2 million sleepers proved in 10 s and closed in 120, at 3 ms each | 18 ms each, for 48,000 | **Missed** |
| 150 kB a sleeper, and 500 at p99 | 186 and 438 kB | **Missed**, met |
| The same wave on an auditor's word, in 60 s | | Not measured at full size |
| Lookup p99 of 50 ms during the wave | 1.5 s | **Missed** |
| Writes resume within 2 s of losing a leader | 1.2 and 1.5 s. On 128 cores, 0.9 and 2.1. | Met on 169 |
| Sync of 500 with a p99 of 250 ms, in under 1 MB | 655 ms. It is 1.15 MB with P-256, and 0.77 with Ed25519. | **Missed** |
| 450 bytes of disk a version, beyond its value | 426 in a partition's base, about 90 of log tree, and up to 80 dead | **Missed** |
| 4 kB written for each version | 3.95 kB in the store's benchmark of [a move](deltas.md) | Met there |
| 1 million lookups a second, with the full-size data | | Not measured |

## One core

    keyferry-fleet bench all --labels 4000000 --seed $RANDOM

One replica on one core holds a P-256 log of 4 million labels and 1.4 million heads, with its files in the page cache, and answers over
plain, unrouted HTTPS. It runs on an idle virtual machine with 32 cores (AMD EPYC, with AVX2 and no AVX-512). Release 0.2.0 and 5cf4cfb
ran alternately, on the same three seeds, each with its own defaults. So only the newer uses [the short form](../api/README.md#the-short-form),
the compact encoding and [vector code](../kt/vrf/README.md). Each figure is a median of three runs, with their range for the server. Server time is that of all the nodes.

| Operation | Server, µs, 0.2.0 | Server, µs, now | Client, µs, now | kB, 0.2.0 | kB, now |
| --- | ---: | ---: | ---: | ---: | ---: |
| Lookup, 1 version | 59 (56–65) | 57 (55–61) | 510 | 8.9 | 5.1 |
| Lookup, 16 versions | 140 (134–140) | 138 (135–144) | 1,988 | 31.3 | 15.8 |
| Lookup, 1,000 versions (labels repeated, so proofs are cached) | 111 (110–128) | 97 (96–110) | 3,801 | 39.4 | 21.9 |
| Lookup, absent | 233 (233–240) | 238 (236–246) | 278 | 8.3 | 8.5 |
| The client's whole lookup, on an open connection | 74 (72–75) | 85 (83–88) | 735 | 8.5 | 5.3 |
| The same with a new token | 155 (154–162) | 193 (173–201) | 697 | 8.6 | 5.3 |
| The same on a new connection | 477 (469–480) | 509 (508–530) | 1,729 | 9.0 | 9.4 |
| The same on a resumed connection | | 479 (449–483) | 1,586 | | 9.2 |
| A session of 3 lookups, resumed, with its own token | | 735 (710–745) | 2,629 | | 28.4 |
| Sync of 500, 450 absent | 89,800 (89,200–92,200) | 66,800 (65,500–68,500) | 145,200 | 4,415 | 1,146 |
| The same with Ed25519 | | 45,900 (44,000–46,500) | 98,000 | | 772 |
| Monitoring after two weeks, with 10 contacts | 783 (779–879) | 966 (847–1,027) | 2,610 | 66.5 | 41.0 |
| Daily monitoring in the week after a move, with 100 contacts | | 2,318 (2,297–2,795) | 3,461 | | 33.0 |
| Consistency from a bare head | 109 (92–118) | 108 (105–119) | 820 | 13.4 | 9.3 |
| Update | 573 (542–586) | 571 (562–615) | 737 | 10.1 | 6.3 |
| Import, one label | 373 (369–380) | 229 (221–234) | | | |
| The same with Ed25519 | | 153 (152–163) | | | |

The Ed25519 rows come from `bench sync` and `bench import` with `--suite ed25519 --labels 400000`. With 4 million labels the replica
has 2.7 GB on disk, and 3.2 GB resident, mapped files included.

Syncs and imports are faster than in 0.2.0, and most replies are smaller. A lookup's proof costs what it did. The client's whole lookup costs the server
7 to 24% more, and monitoring after two weeks about a quarter more, though there the ranges overlap. We have not profiled either.

On this machine, every target for one core is missed:

| Target | 0.2.0 | Now | What limits it |
| --- | ---: | ---: | --- |
| A lookup of 1 version for 1.5 times a bare handler's time | 1.47 (1.37–1.51) | 1.52 (1.46–1.65) | The handler sends as many bytes, so its time fell with the replies' size, and the lookup's did not. |
| One of 16 versions for 2 times | 2.49 (2.07–2.53) | 3.15 (3.09–3.40) | The same. The handler went from 56 to 43 µs. |
| A session for 500 µs | | 735 µs | The key exchange, which [resuming does not skip](resuming-tls.md), and the token |
| An Ed25519 sync for 30 ms | | 46 ms | VRF proofs |
| An Ed25519 import for 108 µs | | 153 µs | VRF proofs |

The bare handler uses `net/http`. The targets name one on the replica's own, faster HTTP stack, which we did not measure, and against which the ratios
would be worse. The last two targets were met [with AVX-512](../kt/vrf/README.md), on 30,000 labels.
[Overload](../internal/transport/admission/README.md) has the figures of `bench overload`, for a core that is offered more than it can take.

The fastest other implementation known to us, katie, was measured at 949 µs for a search of one version
and 3,764 µs for 16, in memory with no network and a million labels. We did not run it ourselves.
It makes 4,620 updates a second on a core, where our import makes 4,400 with P-256 and 6,500 with Ed25519.

## One machine

    keyferry-fleet drill wave --scale 0.005 --heads 4000000 --lookups 8000 --updates 120 \
        --in-flight 1024 --compact --seed $RANDOM

An idle virtual machine with 32 cores (AMD EPYC, with AVX2 and no AVX-512) runs every node and the phones. Each log has 3 sequencers and
3 cells of 2, and now also 3 lookup servers. Under 8,000 lookups and 120 updates a second, 200,000 accounts move at a limit of 5,000 a second. Then
the old log is sealed, and 10,000 sleepers return at once. Release 0.2.0's servers under today's load (a41c292) and 4f6529e ran
alternately, on the same three seeds. Each figure is the median of the three runs, with their range, and covers the whole
minute of load unless it says otherwise. A missed lookup counts as at least 1 s. Both serve 1,024 sleepers at a time, which is twice 0.2.0's default here.
Each sleeper now holds a head of its own, while with 0.2.0 a hundred share one.

| | 0.2.0 | Now |
| --- | ---: | ---: |
| Violations | 0 | 0 |
| Server cores | 11.1 (10.8–11.7) | 7.2 (6.9–7.3) |
| Generator cores | 5.1 (5.1–5.3) | 4.7 (4.5–4.7) |
| The move, s | 46.8 (46.7–46.9) | 46.7 (46.2–46.9) |
| Lookup p50, ms | 3.3 (3.2–3.6) | 2.7 (2.2–2.8) |
| Lookup p99 in the move's median second, ms | 10.6 (10.2–12.2) | 11.5 (10.6–11.8) |
| Lookup p99, ms | 168 (94–532) | **over 1,000** (369–over 1,000) |
| Lookups missed, of about 500,000 | 0 (0–794) | **6,010** (58–7,904) |
| The generator's own lag, p99, ms | 24 (14–129) | 80 (58–492) |
| Update p99, s | 1.77 (1.74–1.84) | 1.84 (1.80–1.87) |
| The same for those that met their label mid-move, s | 2.5 (2.4–2.8) | 2.8 in each run |
| Sync p99, ms | 471 (186–1,524) | 233 (172–1,294) |
| Head age p99, s | 1.25 (1.23–1.26) | 1.08 (1.08–1.10) |
| Bytes a lookup | 2,916 (2,882–2,963) | 2,765 (2,745–2,770) |
| Every sleeper has the final head, s | 0.16 (0.15–0.29) | 0.22 (0.19–0.24) |
| Every sleeper has closed, s | 9.5 (5.8–10.3) | 4.3 (3.7–4.7) |
| Servers' time a sleeper, ms | Not reported | 3.6 (3.4–4.0) |
| Bytes a sleeper, mean, kB | 160 (151–160) | 132 (130–134) |
| The same at p99, kB | 393 (381–397) | 295 (295–311) |

The servers use 35% fewer cores, and the wave ends in under half the time. **Lookups during the wave are worse than with 0.2.0**, and miss
their target of 50 ms. For the four or five seconds of the wave, each second's p99 was 0.5 to 1.6 s, and in the seconds after it under 25 ms.
Of the 13,972 lookups missed in the three runs, the generator never sent 13,471, and 341 timed out. The other 160, some in every run,
failed at the seal, because the new log had not yet recorded the old log's final head. Since bc981da such calls wait longer for
that record, and we have not repeated these runs. The sleepers share the
machine and the generator's process with the lookups, so these runs cannot tell how much of the wait is the servers'.
A sleeper also misses its target of 3 ms of the servers' time. Its bytes are within the targets, but over 4 million heads, and a full past makes proofs longer.

At a round trip of 150 ms, on a simulated clock, a lookup takes 150 ms, also for a label that has moved. The lookup that first shows
a phone the new log takes 450 ms, and one of an absent label during a move 300 ms. Catching up on nine months and a move takes 600 ms
(`go test ./client -run MobileRoundTrip -v`).

## Sizing

3,000 updates a second is taken as a peak. Held for 18 months it would be
[80 TB a copy](past-the-test.md).

1. **A copy** is versions × (475 bytes + a value). Each replica also has 49 bytes for each head, its journal, and [room for deltas](../internal/store/README.md).
   Forty million accounts with 200 million versions are 120 GB.
2. **Voting cells:** three, each of as few machines as hold a copy. Their load is mostly owners who catch up before they write, about a core for every 40 updates a second
   during a move, and they want [the tree's nodes](../internal/store/README.md#the-page-cache) in their page caches.
3. **Lookup servers** each need [the whole tree in memory](../docs/deploy.md#lookup-servers). With six of them, that log takes 23.5 GB on each before a move and 30 GB after,
   which just fits a machine of 32 GiB. The new log took 11.7 GB on each of four at about 85% of the move.
4. **Their number:** this is an estimate from the runs above, and we have not run a cluster sized by it. Allow a machine of 8 cores for every 30,000 lookups a second, and one more to lose. Size each log for all the lookups, and keep other nodes off those machines.
   A lookup costs most when the log's size is just under a power of two, since its frontier is then longest.

Without lookup servers, a replica that holds a whole copy in memory answered about 800 lookups a second for each core with 0.1.0, under a lighter load, and [cells of several machines](figures-of-0.2.0.md#sizing) cost more.

## Between 0.3.0 and 0.4.0

The performance page had these two comparisons until they were repeated on 0b4f7f4.

### One machine

    keyferry-fleet drill wave --scale 0.01 --check-share 0.2 --seed $SEED --program RELEASE/bin/keyferry

An idle virtual machine with 32 AMD EPYC cores runs every node and the phones. The servers of 0.3.0 and of b227487 ran alternately, under the
same generator and three seeds, with 20,000 sleepers. Each figure is the median, with the range. The host disturbed one run of each.

| | 0.3.0 | Then |
| --- | ---: | ---: |
| Server cores | 8.3 (8.0–9.2) | 7.3 (7.0–8.4) |
| Lookup p99 in the move, ms | 17 (13–1,114) | 13 (11–1,966) |
| Lookup p99 in the wave, ms | 52 (29–55) | 17 (15–23) |
| Lookups missed | 0 (0–32) | 0 (0–1,727) |
| Every sleeper has closed, s | 10.9 (8.6–15.3) | 8.7 (7.2–12.0) |
| Servers' time a sleeper, ms | 5.9 (5.0–7.1) | 3.9 (3.6–4.6) |
| `Monitor` p99 in the wave, s | 0.5 (0.2–0.5) | **1.7** (1.7–1.8) |
| Bytes a lookup in the wave, kB | 4.7 (4.6–4.8) | **6.3** (5.8–7.0) |

### One core

    keyferry-fleet bench all --labels 400000 --requests 20000 --seed $RANDOM

One replica on one core holds a P-256 log in the page cache, and answers over plain, unrouted HTTPS. The machine is an idle AMD EPYC with AVX2
and no AVX-512. Release 0.3.0 and f685e88 ran alternately, three times each. The targets are for 4 million labels, and these runs had a tenth of that.
The Ed25519 rows come from `bench sync` and `bench import`, which ran beside it.

| Server time, µs | 0.3.0 | Then | Target |
| --- | ---: | ---: | --- |
| Lookup, 1 version | 69 (64–72) | 68 (62–81) | 1.5 times a bare handler's 26: **missed** |
| Lookup, 16 versions | 148 (139–166) | 170 (158–190) | Twice a bare handler's 36: **missed** |
| Lookup, absent | 281 (271–316) | 282 (261–316) | |
| The client's whole lookup, on an open connection | 108 (97–111) | 109 (104–110) | |
| The same with a new token | 225 (208–232) | **255** (246–259) | |
| The same on a new connection | 577 (542–625) | **716** (699–730) | |
| The same on a resumed connection | 521 (498–605) | 597 (516–618) | |
| A session of 3 lookups, resumed | 812 (808–872) | 837 (831–880) | 500: **missed** |
| Daily monitoring after a move, with 100 contacts | 3,221 (2,318–3,306) | 3,259 (2,858–3,539) | |
| Update, which now includes two searches | 823 (721–838) | **991** (919–994) | |
| Sync of 500, Ed25519 | 57,100 (53,200–63,100) | 52,300 (48,500–55,100) | 30,000: **missed** |
| Import of a label, Ed25519 | 209 (194–212) | 186 (185–196) | 72: **missed** |
