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

**The bench itself often fails.** On four cores it failed in two of six further runs, once on 1075300d and once on 874ae8a1. Both errors were in the way `straight to the server`: the lookup server closed or reset a connection.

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
