# The overload drill on the workers

**Open.** How does the scheduler do in the whole drill, and why do its strikes fail? Most of them fail. We found and mended one cause, which helped one trigger.
No run showed a wrong answer.

## The strikes

A whole run takes 50 minutes, so we cut seed 60311 into five parts for each phase, and ran those side by side on six cores each of an idle machine. The directories were smaller than a whole run's:
scale 0.002, and 0.0075 in the move. A limit of 330 s cut off 16 of the 57 strikes. The host took about an eighth of the time in the first phase. Seed 97833 was not run.

Each cell has the bystanders missed in one strike, and the recovery if that took over 10 s. A dash is a strike that did not finish. **On d549fd60, 25 of 41 strikes failed.**
Release 0.6.1's nodes ran ten strikes under the same generator and gauge, and failed seven.

| Trigger | Before the move | In it | After the seal | 0.6.1, before the move |
| --- | --- | --- | --- | --- |
| `release` | 1,639 | 6,547; over 75 s | 13,663; over 75 s | 0; 16 s (679 and 21 s after the seal) |
| `capacity` | 445 | - | 0 | 0 (and after the seal) |
| `one-label` | 3,072 | - | - | 130 |
| `connections` | 1,430 | - | 0 | 0 |
| `lookups` | 0 | 3 | 0 | 1,850 |
| `same-token` | 5; 16 s | - | 9 | 1,369 |
| `slow-lookup` | 15 | 6 | 40 | 13 (77 after the seal) |
| `restart-lookups` | 241; 26 s | - | 2; 28 s | |
| `pause-range` | 14 | 0 | 25 | |
| `updates` | 0 | 0 | 6; 18 s | |
| `monitors`, `slow-cell` | 0 | 0 | 0 | |
| `slow-leader` | 0 | - | 0 | |
| `veterans` | 0 | - | - | |
| `owners`, `one-range` | - | - | - | |
| The three pairs | 74, 6,775 and 3,385 | 4, and 1,535 with over 75 s; - | 6, 10, and 0 with 12 s | |

So the workers protect one edge from another far better than the gate did, and seem worse where several classes are short of time together.

**One strike proves little.** The gauge leaves the lookup servers 82 to 99% busy before the trigger. On another machine the same code passed `capacity`, and
recovered from `release` in 16 s where 0.6.1 took 36 s and missed twice as many.

## Calm classes inherited the others' usual parts

We printed each class's time and usual part every two seconds. In one strike lookups fell from 0.6 to 0.12 while they did most of the work, and handshakes from about 0.2 to 0.09.
Tops, which did 3% of it, rose to 0.45.

A congested class cannot learn, and should forget 120 times as slowly. But only its own work was slowed so. Any calm class's work faded all classes at the full pace, and only the calm ones grew back.
In 180f1465 the root counts all work, and a congested class discounts it. In simulation, handshakes that usually take a quarter of a core fell from 286 a second to 90 within ten seconds of a flood. They now stay above 250.

These strikes were before the move, at scale 0.0004. Two clusters shared five cores of a busy machine, and a switch changed the rule between strikes. A star marks one that also had the longer wait for handshakes, below.

| Bystanders missed | Without the fix | With it |
| --- | --- | --- |
| `connections` | 117, 363 | 0\*, 0\* |
| `slow-lookup` | 46, 2,046 | 71\*, 167\*, 4 |
| `release`, side by side | 8,649; 37 s | 8,430; 22 s |

The fix adds a branch and a multiplication to each charge. We did not time that by itself.

We then made some strikes on 09320ac9, which has the fix and a gate for monitoring. Again two clusters shared five busy cores, and the generator was up to 46 ms late at p99. These figures cannot be compared with the first table.

| Phase | Bystanders missed |
| --- | --- |
| Before the move | `one-range` 0, `capacity` 138, `connections` 194, and `owners` 297 with no recovery in 75 s |
| In it, at scale 0.005 | `one-range` 0, `slow-leader` 44, `connections` 265, `capacity` 408, `same-token` 491, and with no recovery `veterans` 5,974 and `one-label` 7,516. That cluster was already missing lookups before `veterans`. |
| After the seal | `one-range` 0, `one-label` 5, and `veterans` 0 with 30 s |

## What still fails, and why

| Strike | Bottleneck | How we know |
| --- | --- | --- |
| `release` | The backlog needs about 30 s of the servers' spare time. Meanwhile lookups get three fifths of the measured time, which they share with the burst, and each other class has its least weight on top of its usual part. The edge sheds what is left. | The classes' times. Most misses are the edge's own refusals. |
| `capacity`, `one-label`, `owners` | Probably the same weights, at a share with no margin. Refused syncs also came back, and took up to a fifth of the measured time where they usually take a thirtieth. | The classes' times in `one-label`. The rest is a guess. |
| `connections` | The server cannot tell the usual phones' handshakes from the crowd's, which come from the same network. | Many misses are closed connections. |
| `slow-lookup` | A phone with no edge goes to any server, and may spend its whole second in the slow one's three queues. | With few misses, all are on new connections. |
| `pause-range` | Lookups are refused for memory just after the heads resume. | The refusals' text. We did not find what holds the memory. |
| `restart-lookups` | Lookups' p99 stays at 100 to 170 ms for some time after the servers are ready. | Not looked into. |

## What showed no gain

- **A handshake that has begun may wait 5 s,** in place of 300 ms. Its phone then met a time-out where it had met a closed connection. `slow-lookup` missed 519 with this alone, though the machine stalled in that strike.
- **A class weighs the greater of its least weight and its usual part,** and not their sum. `connections` missed 0, and 470 in that same stall. It takes time from the wave, so it needs better evidence. It is the next thing to try for `release`.
- **We guessed that the window's floor had faded too.** It rests on the token's part and not the class's, and had not.

Each was a few lines behind a switch, and none was committed.

## A lost lookup server

[The loss of one server in seven](a-tenth-too-little.md) still has no reproduction. We ran this, and killed one lookup server as each trigger began:

```sh
keyferry-fleet drill overload --lookup-servers 7 --phases before --triggers slow-lookup --scale 0.0003 --heads 20000 \
    --lookups 5000 --updates 20 --monitors 3 --squeeze 1.15
```

With `capacity` and no squeeze, a seventh of the time cost 6% of the lookups. With `slow-lookup` a second server has a third of its speed, so 24% of the time is gone. Each figure is the lookups missed in one strike, of about 80,000.
The two columns alternated in one cluster. The gauge gave each server 0.11 to 0.13 of a core.

| Change | Seed | Without | With | Median wait, without and with |
| --- | --- | --- | --- | --- |
| An edge asks no stand-in while a holder answers | 103000003 | 7,364, 5,463 | 1,722, 1,059, 1,839, the last two with the largest share | 125 to 137 ms; 6 to 23 |
| The same, only if the stand-in has granted a window (24855594) | 103000004 | 1,279, 2,954, 3,639 | 5,445, 5,539, 4,874 | 57 to 109 ms; 10 to 16 |
| A stand-in borrows at once for an edge's token (35a416d5) | 103000004 | 3,717, 4,573, 14,492 | 104, 16,798, 762 | 107 to 168 ms; 18, 184, 20 |

**Stand-ins are dear for everyone, and still rescue more than they cost when one holder is badly short.** Without them the median wait fell by a factor of five or more on both seeds. But the second seed
missed more. Its slow server presumably shared busier labels with the dead one. We had taken the first seed's gain for a general one, and built the fix before the second showed otherwise.

Borrowing at once gave the two best strikes, and the worst. We took it out, since an edge that lacks routes would send most of its searches to the voters, and it has no argument for its safety yet.
It is still the one to pursue, with a flag from the edge. It needs fixed shares and a quiet machine, because the gauge's noise is as large as the effect.

## One core at five times its capacity

`bench overload`, alternately on five cores of a busy machine. Each figure is the part of that run's own capacity that was answered. No other caller was refused in any run.

| Flood | 0.6.1 | 09320ac9 | Of those answers, within 25 ms |
| --- | --- | --- | --- |
| `edge` | no such load | 95%, 98%, 97% | 97%, 98%, 77% |
| `pipeline` | 72%, 59%, 76% | 76%, 72%, 66% | 97% each |
| `handshakes` | 80%, 74%, 79% | 86%, 77%, 85% | not measured |

The target is 90%, which only an edge that keeps to its window gets. The capacity for handshakes was 1,748, 1,586 and 1,664 a second in 0.6.1, and is now 1,560, 1,538 and 1,410. We did not look for that loss.
