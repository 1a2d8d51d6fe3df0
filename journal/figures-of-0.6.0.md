# The figures of 0.6.0

These stood in the manual until 0.7.0 replaced them.

## One machine

    keyferry-fleet drill wave --scale 0.004 --check-share 0.2 --seed 27644

A virtual machine with 32 AMD EPYC cores runs every node and the phones. Release 0.5.0 and 698db063 ran alternately, three times each, with their own generators and default clusters.
Each figure is the median, with the range. No run had a violation or a miss. The host was short of processors in the worst run of 0.6.0. Servers' times leave out the edge.

| | 0.5.0 | 0.6.0 | Ratio |
| --- | ---: | ---: | ---: |
| Servers' time in all, s | 245 (236–286) | 268 (249–412) | 1.09 |
| Lookup p99, ms | 7.6 (7.6–10.6) | 9.5 (9.2–109) | 1.25 |
| Update p99, s | 1.82 (1.79–1.84) | 1.77 (1.69–2) | 0.97 |
| `Monitor` p99, s | 1.29 (0.74–1.41) | 0.16 (0.15–1.46) | 0.12 |
| Sync p99, ms | 176 (172–209) | 145 (143–373) | 0.82 |
| The move, s | 47.5 (47.1–48.1) | 48 (47.6–53.8) | 1.01 |
| Every sleeper has closed, s | 4 (3.3–6.5) | 3.3 (3–10.3) | 0.82 |
| Bytes for a sleeper, kB | 77 (74–81) | 65 (60–65) | 0.84 |

The first four rows below were timed likewise, with `drill steady --scale 0.0005 --heads 473040 --cells 1 --replicas 1 --lookup-servers 2 --calm 4s`. Each had one kind of load:
6,000 piped lookups a second, 3,000 with `--scatter`, or 6 syncs. The idle cluster's time is subtracted. At such low rates much of the cost is that of waking up.

| Servers' time for | 0.5.0 | 0.6.0 | Ratio | Target |
| --- | ---: | ---: | ---: | --- |
| A piped lookup, half way through a move, µs | 382 (382–394) | 202 (201–203) | 0.53 | 0.6 |
| The same after the seal | 350 (303–376) | 171 (167–175) | 0.49 | 0.5 |
| A lookup over plain HTTPS, half way through | 440 (418–470) | 367 (338–377) | 0.83 | 0.6: **missed** |
| A sync of 500 after the move, ms | 175 (146–247) | 108 (85–121) | 0.62 | 0.3: **missed** |
| A sleeper in the drill above, ms | 4.54 (4.28–5.4) | 3.41 (3.13–4.39) | 0.75 | 0.45: **missed** |

A moved label costs [about what it did](a-cheaper-mover.md), for a target of 0.55.

## An edge

    keyferry-fleet bench edge --labels 50000 --requests 30000

These are two runs, at 30,000 and 50,000 labels, on three cores of a busy AMD EPYC machine, over open connections on loopback.

| One lookup | Edge, µs | Servers, µs | Wait alone, p50 and p99, ms |
| --- | ---: | ---: | ---: |
| A bare reply of the same length | | 30–31 | 0.07–0.10; 0.4–0.5 |
| Straight to the lookup server | | 94–101 | 0.21–0.24; 0.7–1.3 |
| Through the edge, HTTP/1.1 | 108–113 | 46–53 | 0.51; 1.9 |
| Through the edge, HTTP/2 | 176–178 | 62–69 | 0.77–1.11; 2.3 |
| Straight, with a new token | | 204–206 | 0.28–0.32; 0.8–1.2 |
| Through the edge, with a new token | 218–228 | 52–63 | 0.63–0.91; 2.4–4.0 |

An edge halves the servers' time for a lookup, and takes a new token's signature off them altogether. It adds about 0.3 ms. **It does not lower the total:** its own time is 3.6 times
a bare reply's, and HTTP/2 adds 60% to that.

## One core

    keyferry-fleet bench all --labels 400000 --requests 8000 --seed 31337

One replica on one core holds a P-256 log in the page cache, and answers over plain, unrouted HTTPS. The machine and the method are those of "One machine". The targets are for ten times as many labels.

| Server time, µs | 0.5.0 | 0.6.0 | Ratio | Target |
| --- | ---: | ---: | ---: | --- |
| Lookup, 1 version | 73 (67–89) | 82 (82–88) | 1.12 | 1.5 times a bare reply: **missed**, at 2.7 |
| Lookup, 16 versions | 194 (160–203) | 225 (207–261) | 1.16 | 2 times: **missed**, at 5.6 |
| Lookup, 1,000 versions | 165 (154–232) | 204 (185–212) | 1.24 | |
| Lookup, absent | 262 (253–308) | 291 (272–294) | 1.11 | |
| The client's whole lookup, on an open connection | 123 (122–127) | 156 (125–166) | 1.27 | |
| The same with a new token | 217 (184–223) | 296 (214–310) | 1.36 | |
| The same on a new connection | 599 (562–645) | 675 (594–695) | 1.13 | |
| The same on a resumed connection | 510 (485–613) | 584 (533–714) | 1.15 | |
| A session of 3 lookups, resumed | 901 (788–1,047) | 1,001 (873–1,033) | 1.11 | 500: **missed** |
| Sync of 500, 450 absent | 71,100 (68,100–93,900) | 69,200 (67,300–81,000) | 0.97 | |
| Monitoring after two weeks, with 10 contacts | 1,756 (1,518–1,802) | 1,468 (1,400–1,817) | 0.84 | |
| Daily monitoring after a move, with 100 contacts | 3,690 (3,250–4,893) | 4,868 (4,555–4,951) | 1.32 | |
| Consistency from a bare head | 130 (124–132) | 136 (125–143) | 1.05 | |
| Update | 1,129 (981–1,193) | 910 (882–1,015) | 0.81 | |
| Import of a label | 239 (220–276) | 217 (209–289) | 0.91 | |

**A replica's lookups cost 11 to 36% more than in 0.5.0,** though most of the ranges overlap. We have not traced why.

[Vector code](../kt/vrf/README.md) for AVX-512 about halves a sync and an import with Ed25519. The fastest other implementation known to us, katie, was measured at 949 µs
for a search of one version and 3,764 µs for 16, in memory with no network. We did not run it ourselves.

## Regions

`keyferry-fleet drill regions` ran three times, with no violation. Its 31 nodes shared three cores of a busy machine, and the regions were 70 ms apart.

| | Target | Measured |
| --- | --- | --- |
| Lookups that take a round trip or longer, at rest | 0.1% | 1.0 to 4.0% |
| Those that take two or longer, in the move | None | 12 to 23% |
| An update's p99, at rest; in the move | 3 s | 1.8 to 2.3 s; 4.7 to 7.9 s |
| The gap in writes when a region is lost | 5 s | 1.1 to 3.2 s |
| Other regions' missed lookups then | None | None in two runs, and 2.5% in the third |
| Bytes between regions for each label moved | 2,500 | 4,500 to 5,500 |

## A backup

For 300,000 accounts of 120 bytes, a first backup took 138 MB and 2 s of the cell's processor time. After 3,000 sign-ups the next took 1.4 MB and 0.7 s.
