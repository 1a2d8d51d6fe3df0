# The figures of 0.4.0 and 0.5.0 on one machine

These stood in the manual until 0.6.0. In the last table, "Now" is 0.4.0.

## One machine

    keyferry-fleet drill wave --scale 0.01 --check-share 0.2 --seed $SEED --program RELEASE/bin/keyferry

An idle virtual machine with 32 AMD EPYC cores runs every node and the phones, with 2,000 lookups a second and 20,000 sleepers. The servers of
0.3.0 and of 0b4f7f4 ran alternately, on the same three new seeds. Each figure is the median, with the range, and bold marks a miss or a slower median.
Every answer was verified, and no run had a violation or missed an operation.

Both ran under the generator of 0b4f7f4. Against 0.3.0 its edge falls back on older forms: only searches are piped, tops are shallower, and
a lookup after the seal takes more requests. So the table compares the servers together with what each lets an edge do.

| | 0.3.0 | 0.4.0 |
| --- | ---: | ---: |
| Server cores | 8.3 (7.9–9.4) | 7.1 (7.1–7.3) |
| The move, at a limit of 10,000 labels a second, s | 48.0 (47.5–48.0) | **49.7** (49.5–50.0) |
| Lookup p99 in the move, ms | 13.2 (12.8–18.9) | 10.9 (10.6–11.5) |
| Lookup p99 in the wave, ms | 12.7 (12.3–23.0) | 7.9 (7.6–8.0) |
| Bytes a lookup in the move, kB | 4.7 (4.3–4.7) | 3.4 (3.3–3.4) |
| Bytes a lookup in the wave, kB | 6.4 (5.9–6.6) | 4.5 (4.3–4.6) |
| Update p99, s | 1.88 (1.85–1.90) | 1.80 (1.77–1.84) |
| Sync p99, ms, for a target of 250 | 352 (307–410) | **352** (219–532) |
| `Monitor` p99 in the wave, s | 0.6 (0.4–1.8) | **1.5** (1.5–1.9) |
| Every sleeper has the final head, s | 1.4 (1.1–1.9) | 0.6 in each run |
| Every sleeper has closed, s | 11.7 (8.8–12.4) | 7.2 (6.9–7.7) |
| Servers' time a sleeper, ms, for a target of 3 | 6.5 (5.5–8.3) | **3.4** (3.4–3.6) |
| Bytes a sleeper, mean, kB | 124 (122–127) | 95 (94–97) |

Under [an earlier generator](figures-of-0.3.0.md#between-030-and-040), a lookup from 0.3.0 took 3.7 kB in the move and 4.7 in the wave. We have not found why it takes more under this one.

    keyferry-fleet drill wave --scale 0.01 --check-share 0.05 --seed 60413

The figures above, and those for one core, are of 0.4.0. To see what the fixes of 0.5.0 cost, 155f384 and c2811d86 ran that alternately on such a machine, three times each, and each with its own generator.
The movers' extra core checks each copy's VRF proof, which the vector code has since made about four times cheaper. We have not traced the longer waits.

| | 0.4.0 | 0.5.0 |
| --- | ---: | ---: |
| Server cores | 7.0 (6.9–8.2) | **7.7** (7.5–8.0) |
| The movers' cores in the move | 0.11 (0.11–0.12) | **1.12** (1.10–1.15) |
| Lookup p99 before the move, ms | 3.9 (3.7–4.0) | 3.6 (3.5–3.6) |
| Lookup p99 in the move, ms | 10.9 (10.6–13.3) | **14.7** (14.1–16.1) |
| Update p99 in the move, s | 1.88 (1.84–1.97) | **2.16** (2.06–2.20) |
| `Monitor` p99 in the wave, s | 1.8 (1.8–1.8) | 1.5 (1.3–1.9) |
| Every sleeper has closed, s | 7.4 (6.7–8.4) | 7.3 (6.8–7.7) |

    keyferry-fleet drill steady --scale 0.1 --calm 60s --seed 67201

At a tenth of full size with no move, **lookups had a p99 of 145 ms, and miss the target of 10**. That is one run of 0b4f7f4 on such a machine. None of its 1.2 million lookups
was missed, the p50 was 1.8 ms, and the servers used 4.4 cores. Two seconds had a p99 over 300 ms, and the others 5 to 20 ms, with a median of 8.
The host was short of processors during that run, and the generator itself was 53 ms late at p99, so we cannot tell whose stall it was.

We have no figure for the wave on an auditor's word with this past. Three runs at scale 0.01 reached our limit of 190 s while the auditor was still replaying the old log. With 1.4 million heads at scale 0.001, a sleeper got 58 kB.

## One core

    keyferry-fleet bench all --labels 4000000 --requests 20000 --seed $SEED

One replica on one core holds a P-256 log of 4 million labels in the page cache, and answers over plain, unrouted HTTPS. The machine is an idle AMD EPYC with AVX2
and no AVX-512. Release 0.3.0 and 0b4f7f4 ran alternately on the same three new seeds, each under its own client, which verifies every answer.
The Ed25519 rows come from `bench sync` and `bench import` with `--suite ed25519 --labels 400000`, a tenth of their targets' size.
Each figure is the median, with the range, and bold marks a miss or a slower median.

| Server time, µs | 0.3.0 | Now | Target |
| --- | ---: | ---: | --- |
| Lookup, 1 version | 71 (62–89) | **78** (75–84) | 1.5 times a bare handler's time: **missed**, at 3.0 (2.7–3.1) |
| Lookup, 16 versions | 163 (143–166) | **173** (155–185) | 2 times: **missed**, at 5.0 (4.6–5.1) |
| Lookup, 1,000 versions, repeated | 141 (109–193) | **143** (118–190) | |
| Lookup, absent | 274 (237–279) | 274 (243–275) | |
| The client's whole lookup, on an open connection | 89 (83–95) | **110** (102–111) | |
| The same with a new token | 180 (178–201) | **198** (187–207) | |
| The same on a new connection | 523 (504–565) | **616** (517–675) | |
| The same on a resumed connection | 471 (452–484) | **543** (508–553) | |
| A session of 3 lookups, resumed | 823 (741–839) | **827** (763–843) | 500: **missed** |
| Sync of 500, 450 absent | 63,700 (62,800–65,000) | **71,800** (65,400–76,000) | |
| Monitoring after two weeks, with 10 contacts | 1,009 (995–1,217) | **1,453** (1,412–1,715) | |
| Daily monitoring after a move, with 100 contacts | 2,581 (2,546–3,051) | **3,827** (3,228–4,803) | |
| Consistency from a bare head | 104 (100–106) | **126** (110–126) | |
| Update, which now includes two searches | 672 (640–694) | **740** (650–1,195) | |
| Import of a label | 241 (235–249) | 237 (221–238) | |
| Sync of 500, Ed25519 | 53,300 (51,700–65,400) | 49,000 (47,800–55,200) | 30,000: **missed** |
| Import of a label, Ed25519 | 171 (170–176) | 158 (152–168) | 72: **missed** |

**Most rows are slower than 0.3.0's, and monitoring by 44 to 48%.** The ranges lie apart for both kinds of monitoring, the P-256 sync, consistency, and the
client's lookup on an open or a resumed connection. Most of monitoring's gap is the bench's own, since it now calls through `net/http` as phones do, and the replica then makes more handshakes. With that transport for both,
at 200,000 labels on a busy machine, two weeks' monitoring cost the same and a day's 8% more. The other gaps are unexplained, and the host took more time from two of the newer runs than from any other.
A lookup on a new connection now gets 5.2 kB where it got 9.6, and a session 15 kB where it got 27. **An update gets 12.3 kB where it got 5.9.**

[Vector code](../kt/vrf/README.md) for AVX-512 about halves the last two. The fastest other implementation known to us, katie, was measured at 949 µs
for a search of one version and 3,764 µs for 16, in memory with no network. We did not run it ourselves.
