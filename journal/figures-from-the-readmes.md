# Figures from the packages' READMEs

Several READMEs held benchmark runs, each from the day on which its feature was built. A reader took them for current figures, and nobody
repeated them. In 0.7.0 the READMEs keep the commands and the conclusions, and the runs are here as they stood. **None was measured again
for 0.7.0.** [Performance](../docs/performance.md) has the current figures.

## What the rewriting did

The 33 READMEs below the top folder had 55,396 words before, and 55,735 after, by `wc -w`. So **they are not shorter.** The review
had asked for each to be cut to its invariants. But the manual had just moved its rules into them, and little was left that the manual or the
reference also says. What made them hard was packing: many rules in one paragraph, and words that no page defined. Giving each page its purpose,
defining its words and splitting those paragraphs cost about as many words as the runs below saved. The sequencer's page grew from
3,099 words to 3,434.

Only admission's page was cut hard, from 1,150 words to 822. Its tables of weights and pools repeated `class.go` and `memory.go`,
and its thresholds repeated constants that have comments, so it now explains the design and points there. The same could be done for the
timings in the sequencer's, the client's and the router's pages.

One figure was plainly wrong: a seed of the simulation was said to take two seconds, and all its tests together take about 90. A check of every
flag, file and identifier that the READMEs name found none missing from the code. The other numbers were not all checked again.

## A replica's store

**The bytes written for each write grow with a partition's size, and fall in proportion to its share of the budget.** So a replica whose
disk is busy needs more `memory`, or fewer partitions. These figures are from one core of a shared AMD EPYC, one run each.

| A move of 156,000 labels in each partition | Budget for each partition | Written for each label | Processor |
| --- | ---: | ---: | ---: |
| Out of a log with 780,000 versions there, journal included | 26 MiB | 9.3 kB | 67 µs |
| Into an empty log, with the movers' reads | 11 MiB | 3.4 kB | 43 µs |

```sh
GOMAXPROCS=1 go test ./internal/store -run xxx -bench Replica -benchtime 1x -budget 26
GOMAXPROCS=1 go test ./internal/store -run xxx -bench Arrival -benchtime 1x -budget 11
go test ./internal/store -run xxx -bench OldLog   # bytes of disk, and each kind of read
```

## A phone's earlier paths on a lookup server

A phone's earlier paths take these times on one core of a busy AMD EPYC, in a log of 240 million versions
(`go test ./internal/store/tree -run xxx -bench Earlier -benchtime 200x -partitions 2`):

| The phone | Keys | Files cached | Not cached |
| --- | ---: | ---: | ---: |
| Closes the old log, having slept for two weeks to six months | 6 | 320 µs | 0.5 ms |
| Tells apart two versions that it missed within one window | 4 | 230 µs | 0.6 ms |
| Climbs a contact from yesterday's head | 4 | 190 µs | 0.6 ms |
| Checks its tombstone | 2 | 350 µs | 0.9 ms |
| Needs a top that the server has not kept | | 930 µs | 3.4 ms |

## The registrar

These are single runs on a 32-core AMD EPYC that other work kept at a load average of 28 to 110.

### A wave

The aim is 2 million statements in 120 s. **It is not met here:** two runs took 130 s and 131 s, and one with eight
cohorts 128 s.

| Real keys over HTTPS, one cohort, 19,000 connections | |
| --- | --- |
| Statements a second; refused | 15,300; none |
| Wait for an answer, median and p99 | 1.05 s and 2.3 s |
| The registrar's processor time for each, with enrolment | 250 µs |
| Its peak memory, of 2 GiB | 1.9 GB |
| `receipt record`; `receipt verify` | 21 s; 9 s, and 83 µs of processor a statement |

Each connection gets one answer for each head, and the machine allowed a process 20,000 open files, so no run could have
beaten 105 s. Connections and tokens were reused. Real phones each add a handshake and a new token.

```sh
# D is a cluster from `keyferry up` whose old log is sealed.
go test ./internal/retire -run - -bench Wave -benchtime 1x -dir D
```

### 110 million devices

This runs the registrar's files alone, on 4 cores and with a warm cache. It has one cohort of 110 million made-up keys,
of which 20 million close, since all of them would take 30 GB of disk. The last column is calculated, not measured.

| Stage | Measured | If all closed |
| --- | --- | --- |
| Sort and hash the roster | 180 s | the same |
| Memory kept; peak | 270 MB; 1.1 GB | about 300 MB kept |
| Start: read the roster and the journal | 49 s | |
| Sort and hash the statements for the receipt | 49 s | at most 4.5 min |
| Prove one device's place | 0.54 ms | |
| Check the signatures, in `receipt record` and in `receipt verify` | | 2.5 core-hours each |

Writing the roster to a log, and reading the statements back from one at each start, are not included and were not
measured at this size.

```sh
GOMAXPROCS=4 go test ./internal/retire -run - -bench Cohort -benchtime 1x -devices 110000000 -closed 20000000
```

## Publishing

These figures are from three cores of an AMD EPYC, which ran the command and a whole cluster from `keyferry up`, with its
data in memory. Each run had 100,000 rows, with values of 64 bytes.

| Command | Rows a second |
| --- | --- |
| `publish`, new or changed values | 12,100 |
| The same, while those labels move at full pace | 6,700 |
| The HTTP API, 5,000 rows a request on four connections | 9,600 |
| `diff`, all the same | 35,000, which would be 19 minutes for 40 million |

## The auditor

These are from one machine of 32 AMD EPYC cores that was busy with other work, with the portable code. None is at full
size, which is 40 million accounts and 47 million entries.

| What | Result | How |
| --- | --- | --- |
| Checking one second of a full-speed move, 40,000 leaves, on one core | 0.17 s with paths 26 deep, and 0.20 s with 29 | `go test ./kt -bench 'Audit$' -cpu 1`, on a model of the tree |
| The size of that update | 17.8 and 21.6 MB | The same |
| A real auditor on one core, replaying 1 million leaves in 30 entries | 8.4 s, so 119,000 leaves a second; 2.0 s of its core, and 103 MB of memory | `up --closing-auditor --cells 1`, `import`, and a restart without `data/audit` |
| The replica's work for that | 17 µs a leaf, which is 0.7 core in a full-speed move | The same |
| Replaying a long past: 47,453 entries and 234,387 leaves, from cells of two | 13.9 s; 1.6 s of the auditor's core and 28 s of the replicas' | The cluster of `drill wave --audited --scale 0.001` |

A full-size log is a thousand times that long past. In proportion its replay would take four hours, and deeper trees
that are not in memory will make it longer.

| `drill wave --scale 0.001 --move-rate 4000`, with 2,000 sleepers | Plain | `--audited` |
| --- | ---: | ---: |
| The servers' processor time for a sleeper | 3.4 ms | 1.9 ms |
| Bytes for a sleeper, mean | 91 kB | 48 kB |
| The same, 99th percentile | 205 kB | 78 kB |

## Vector code

| On one core | Zen 5, portable | Zen 5, AVX-512 | Zen 3, portable proofs | Zen 3, AVX2 |
| --- | --- | --- | --- | --- |
| A node on a path of a tree | 125 ns | 78 ns | | |
| An Ed25519 proof, in a batch of 32 | 98 µs | 15 µs | 138 µs | 55 µs |
| A P-256 proof, in a batch of 32 | 101 µs | 29 µs | 170 µs | 92 µs |
| Checking an Ed25519 proof, likewise | 116 µs | 26 µs | | |
| Checking a P-256 proof, likewise | 118 µs | 36 µs | | |
| Importing a label, Ed25519 | 257 µs | 84 µs | 384 µs | 202 µs |
| Importing a label, P-256 | 272 µs | 109 µs | 396 µs | 258 µs |
| A sync of 500 labels with 450 absent, Ed25519 | 68 ms | 28 ms | 100 ms | 57 ms |
| A sync of 500 labels with 450 absent, P-256 | 75 ms | 33 ms | 112 ms | 81 ms |

Both are virtual AMD EPYC machines that shared their hosts, and runs differed by up to a third on the Zen 5 and by half
on the Zen 3. The first five rows come from `go test -bench . ./kt/vrf ./kt/internal/nodehash`. The others are medians
of three runs of `keyferry-fleet bench import` and `bench sync`, with `--labels 30000`.

## The JavaScript package

In Node 20, on one core of a busy x86-64 server and over loopback, `open` took about 70 ms, a lookup 6 ms, and a sync of 500 labels 1 s, all on P-256.
The tarball was 1.94 MB. `keyferry.wasm` was 10.1 MB, or 1.91 MB with gzip and 1.3 MB with Brotli.
