# The figures of 0.7.0

What did the round gain, timed alternately? Each comparison ran its two commits in turn, three times each, on a virtual machine with 32 AMD EPYC cores that ran nothing else.
Each commit used its own generator and default cluster. A figure is the median with the range, unless all three are given.

## Against 0.6.1, on one core and in a small story

These compare a4ed8516 with 2d2a73ac, which is older than the gate for monitoring. The benches ran on six cores, and the drill beside them on the other 26. No run had a violation or a miss.

    keyferry-fleet bench all --labels 200000 --requests 6000 --seed 100200011
    keyferry-fleet drill wave --scale 0.004 --check-share 0.1 --seed 100200012

| Servers' time in the bench, µs | 0.6.1 | 2d2a73ac | Ratio |
| --- | ---: | ---: | ---: |
| A lookup of 1 version | 90 (78.6–95.5) | 71.7 (70.7–73.2) | 0.80 |
| A bare reply of that length | 21.6 (19.2–22.8) | 19 (18.8–19.5) | 0.88 |
| A lookup of 16 versions | 206 (120–230) | 186 (179–231) | 0.90 |
| A bare reply of that length | 24.9 (23.7–29.6) | 33 (28.1–33.7) | 1.33 |
| A lookup of 1,000 versions | 171 (158–183) | 154 (124–164) | 0.90 |
| An absent label | 304 (302–312) | 318 (265–346) | 1.05 |
| The client's whole lookup | 129 (127–150) | 111 (110–128) | 0.86 |
| The same with a new token | 216 (215–275) | 285 (226–290) | 1.32 |
| The same on a new connection | 659 (609–698) | 731 (612–734) | 1.11 |
| The same on a resumed one | 520 (455–566) | 587 (571–755) | 1.13 |
| Three lookups on a resumed connection | 813 (784–842) | 1,016 (818–1,073) | 1.25 |
| A sync of 500 | 76,408 (73,310–88,826) | 74,504 (63,161–75,942) | 0.98 |
| Monitoring after two weeks | 1,363 (1,129–1,482) | 1,576 (1,434–1,623) | 1.16 |
| A day's monitoring of 100 moved contacts | 4,633 (4,624–4,687) | 4,976 (4,833–5,165) | 1.07 |
| Consistency from a bare head | 118 (117–155) | 110 (85.3–111) | 0.94 |
| An update | 1,198 (1,021–1,216) | 953 (950–1,308) | 0.80 |
| An import | 234 (224–289) | 220 (212–259) | 0.94 |

The bench's targets are for 4 million labels, and at this size they are **missed**. A lookup costs 3.8 or 5.6 times a bare reply, for targets of 1.5 and 2. Three lookups on a resumed connection take 1,016 µs, for a target of 500.
New tokens, resumed connections and monitoring became dearer, and we have not looked for the cause.

| The drill | 0.6.1 | 2d2a73ac | Ratio |
| --- | ---: | ---: | ---: |
| Servers' time in all, s | 273 (256–301) | 249 (232–252) | 0.91 |
| Lookup p50, ms | 2.56 (2.5–2.65) | 4.0 (3.77–4.06) | 1.56 |
| Lookup p99, ms | 9.7 (9.2–10.9) | 14.1 (13.1–14.1) | 1.45 |
| Update p99, ms | 1,769 (1,671–1,802) | 1,753 (1,524–1,753) | 0.99 |
| `Monitor` p99, ms | 1,130 (160–1,393) | 72 (65–1,327) | 0.06 |
| Sync p99, ms | 170 (150–174) | 158 (139–203) | 0.93 |
| The move, s | 47.7 (47.6–47.8) | 46.8 (46.2–47.0) | 0.98 |
| Every sleeper has closed, s | 4.11 (2.81–4.58) | 3.24 (2.74–3.4) | 0.79 |
| Servers' time for a sleeper, ms | 3.38 (2.95–3.89) | 2.98 (2.48–3.04) | 0.88 |
| Bytes for a sleeper, kB | 66.7 (63.8–69.9) | 45.3 (45.3–46.9) | 0.68 |

A sleeper's time **misses** its target of 0.5. Lookups wait about half as long again at this light load.

## The edge

    keyferry-fleet bench edge --labels 30000 --requests 10000 --json

This ran after `bench all` above. Only one run of 0.6.1 and two of 2d2a73ac gave a result.

| A lookup through the edge, µs | 0.6.1 | 2d2a73ac |
| --- | ---: | ---: |
| The edge's time, over HTTP/1.1 | 135 | 110, 100 |
| The same over HTTP/2 | 240 | 260, 230 |
| The servers' time, over HTTP/1.1 | 74 | 44, 42 |
| The median wait of a lookup alone, over HTTP/1.1 | 570 | 1,789, 1,592 |

The edge's own time is about 0.8 and 1.0 of what it was, which **misses** the target of 0.6.

**The bench itself often fails.** On four cores it failed in two of six further runs, once on 1075300d and once on 874ae8a1. Both errors were in the way `straight to the server`: the lookup server closed or reset a connection. We have not found why. A server closes a connection whose handshake has waited 300 ms, and the bench has 64 callers who never retry, but that is only a guess.

## Does the gate for monitoring make a strike worse?

On a busy machine, three strikes [never recovered](the-drill-on-the-workers.md) once [the gate](monitoring-passes-a-gate.md) was in. We compared 1075300d, which has no gate, with 874ae8a1.
The three ran side by side on six cores each, and we stopped each drill once it had printed its strike. So the final check of the labels did not run.

    keyferry-fleet drill overload --seed 60311 --phases before --triggers owners --scale 0.002
    keyferry-fleet drill overload --seed 60311 --phases move --triggers veterans --scale 0.005
    keyferry-fleet drill overload --seed 60311 --phases move --triggers one-label --scale 0.005

| Strike | Recovery without the gate, s | With it | Bystanders missed without it | With it |
| --- | --- | --- | --- | --- |
| `owners` | 63, 58, 49 | 45, over 75, 22 | 0, 0, 0 | 0, 28, 0 |
| `veterans` | over 75, 64, 37 | over 75, over 75, 46 | 14, 0, 0 | 0, 0, 1 |
| `one-label` | 4.9, 1.3, 0.4 | 0.3, 3.6, 0.3 | 1, 168, 0 | 0, 0, 0 |

**`owners` and `veterans` fail in every run, with the gate or without it.** The limit is 10 s, and the last target unmet was always the lookups' p99, at 101 to 332 ms where 100 is allowed.
`one-label` passed once without the gate, and three times with it.

These runs do not show that the gate makes a strike worse, but three of each cannot rule it out. With the gate, three strikes did not recover in 75 s, and without it one.
In the worst run of `owners` with the gate, 4,424 of the surge's calls were missed. The other five runs missed 31 at most. The gauge chooses new shares in each run, which may explain that spread.

A first attempt gave no verdict. We allowed each run 135 s, but the set-up took 55 to 80 s of that, and a strike in the move needs about 220 s in all.

## The targets for one core

These compare a4ed8516 with c83ddcfb. No run had a violation or a miss. The host was short of processors in the third run of 0.6.1, which gave its highest figure for a lookup and for a moved label.

One kept cluster had ten cores. We started a move with `keyferry migrate start --percent 50 --rate 5000`, and waited 14 s before the lookups. We then did the same with `--percent 100`, and waited 10 s before the syncs.
We did not read back how far the move had come.

    keyferry-fleet drill steady --dir c --scale 0.0005 --heads 473040 --cells 1 --replicas 1 --lookup-servers 2 --seed 108000004 \
        --calm 6s --updates 0 --monitors 0 --syncs 0 --lookups 1

That is the idle run, whose time is subtracted from the servers'. The others had `--lookups 6000`, `--lookups 3000 --scatter`, or `--syncs 6`. The moved labels had eight other cores, and their figure includes what the idle cluster uses.

    keyferry-fleet drill move --scale 0.0025 --heads 47304 --replicas 1 --lookup-servers 8 --cores 1 --move-rate 3000 \
        --lookups 20 --updates 20 --monitors 0 --syncs 0 --calm 1s --warm 0s --check-share 0.01 --seed 108000005

| Time for | 0.6.1 | c83ddcfb | Ratio | Target |
| --- | ---: | ---: | ---: | --- |
| A piped lookup half way through a move, µs | 226 (219–244) | 146 (115–149) | 0.64 | 0.5: **missed** |
| The edge's own part of it, µs | 148 (133–179) | 97.1 (80.4–100) | 0.66 | 0.6: **missed** |
| A lookup over plain HTTPS then, µs | 395 (369–482) | 303 (251–346) | 0.77 | 0.6: **missed** |
| A sync of 500 after the move, ms | 97.8 (89.4–108) | 83.1 (73.4–85.9) | 0.85 | 0.5: **missed** |
| A moved label, all roles, µs | 1,887 (1,678–1,934) | 1,612 (1,596–1,614) | 0.85 | 0.5: **missed** |

We took no profiles, so these runs do not name the bottlenecks.

## Three regions

    keyferry-fleet drill regions --seed 108000003 --json

This ran beside the drills above, on 14 cores. **We allowed it 180 s, which was too little, so no run printed its report.**
All six runs did reach the end of their load, and the independent check found no violation in any. All 2,000 sleepers closed in each run of c83ddcfb.

We then ran each release twice, with seeds 100600001 and 100600002. The four runs were side by side on one otherwise idle machine, with eight cores each, and not alternate. None had a violation.

| | 0.6.1 | 874ae8a1 | Target |
| --- | --- | --- | --- |
| Lookups that took a round trip, at rest | None | **0.25 and 0.14%** | 0.1% |
| Searches sent to another region, at rest | 0.01% and none | 0.99 and 0.58% | |
| Lookups that took a round trip in the move | 11 and 10% | 55 and 53% | |
| Those that took two | 6.2 and 5.6% | **2.6 and 2.9%** | None |
| An update's p99 in the move, s | 3.1 and 2.5 | 2.7 and **3.3** | 3 |
| Bytes between regions for a moved label | 4,222 and 4,124 | **3,568 and 3,371** | 2,500 |
| The gap in writes when a region is lost, s | 1.7 and 1.7 | 1.4 and 1.5 | 5 |
| Lookups missed in the other regions; in the lost one | None; 6,620 and 6,529 | None; 7,733 and 7,581 | None in the others |

The round trips in the move are [the price of P3 without clocks](a-horizon-for-the-fence.md). **The searches that leave their region at rest are a regression,** which we have not traced. A region that is cut off also misses a sixth more, perhaps since more of its lookups need a round.

## Against the first working version

These compare [849fa0d](baseline.md) with c83ddcfb. The bench ran on six cores, and the drill beside it on the other 26. No drill had a violation or a miss. Both directories are smaller than the baseline's, to save time.

    keyferry-fleet drill move --scale 0.004 --lookups 2000 --updates 30 --syncs 0.2 --seed 108000002
    keyferry-fleet bench all --labels 100000 --requests 6000 --seed 108000001

The rates are the same, but the work is not:

- 849fa0d's generator has no daily monitoring, so c83ddcfb ran with `--monitors 0`.
- 849fa0d sends each lookup straight to a voting replica. Today's cluster has three lookup servers as well, and its lookups pass an edge, whose 0.32 of a core is not in the servers' time.
- Today's phones ask for the short form and the compact encoding, and 849fa0d's drill uses neither.
- 849fa0d's phones remember which labels have moved. Half of today's lookups come from a phone that has never seen the label.

| The drill | 849fa0d | c83ddcfb | Ratio |
| --- | ---: | ---: | ---: |
| Servers' time in all, s | 303 (297–329) | 245 (238–258) | 0.81 |
| Bytes for a lookup | 10,955 (10,913–10,986) | 2,709 (2,696–2,710) | 0.25 |
| Lookup p50, ms | 1.79 (1.71–1.81) | 4.48 (4.35–4.80) | 2.50 |
| Lookup p99, ms | 9.9 (8.7–11.8) | 14.7 (14.3–15.0) | 1.48 |
| Update p99, ms | 1,868 (1,851–2,294) | 1,786 (1,737–1,802) | 0.96 |
| The same for one that met its label mid-move | 3,015 (2,294–3,899) | 2,753 (1,753–2,818) | 0.91 |
| Sync p99, ms | 260 (250–401) | 180 (170–205) | 0.69 |
| The move, at its limited rate, s | 47.3 (47.3–48.1) | 46.5 (46.5–47.1) | 0.98 |
| Disk, MB | 1,933 (1,933–1,933) | 2,038 (2,035–2,039) | 1.05 |

| Servers' time in the bench, µs | 849fa0d | c83ddcfb | Ratio |
| --- | ---: | ---: | ---: |
| A lookup of 1 version | 64.3 (53.3–72.7) | 84.1 (81.7–104) | 1.31 |
| A bare reply of that length | 45.8 (37.4–57.9) | 21.8 (20.7–26.7) | 0.48 |
| A lookup of 16 versions | 138 (132–143) | 94.5 (93.2–107) | 0.69 |
| A lookup of 1,000 versions | 252 (225–262) | 147 (143–172) | 0.58 |
| An absent label | 237 (231–298) | 271 (266–288) | 1.14 |
| A sync of 500 | 123,519 (99,857–126,702) | 63,060 (62,392–71,466) | 0.51 |
| Monitoring after two weeks | 5,456 (4,810–5,936) | 1,141 (1,109–1,447) | 0.21 |
| Consistency from a bare head | 390 (390–470) | 102 (85.3–121) | 0.26 |
| An update | 980 (882–1,142) | 989 (943–990) | 1.01 |
| An import | 424 (398–454) | 223 (221–239) | 0.53 |

**A lookup of one version costs the server more than it did in the first version,** for a reply of 3.5 kB in place of 6.8. The bare handler runs on each commit's own HTTP stack, so the two floors differ.
A sync's reply fell from 3.1 MB to 0.54. The client's time for an update rose from 1.3 ms to 2.9.
