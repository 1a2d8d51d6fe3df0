# The round of growth

This round began at 0.6.1 (a4ed8516), leads to 0.7.0, and has four parts. **All four are done.** A part that CI refuses counts too.

| Part | Plan | State |
| --- | --- | --- |
| 1 | Every known loss and wrong answer, a shorter CI, the early tidying, the scale model, and the first steps of the clean run | Done, but for what is listed below |
| 2 | The clean run at full size, early. The request path, and trails on replicas. Begin the wave, and keys. | Done, but **neither of two runs was clean** |
| 3 | The grown log, and the story on fewer cores. Finish keys and daily use. | Done, with **one clean run on 268 cores**. Neither fewer cores nor the grown log's load was reached. |
| 4 | A thousand machines, the manual and the last checks | Done, with a second clean run and a wave of 86 s. **500 machines carried the load, and missed the tail's target.** |

## Start the next round here

[The last checks](the-last-checks-of-0.7.0.md) list each missed target, weaker promise and changed test, and [the known issues](../docs/known-issues.md) the open bugs. No loss or wrong answer is known. The next commit that changes a program should call itself 0.7.1-dev.

1. **Overload.** [Most strikes of the drill fail](the-drill-on-the-workers.md), and a released backlog recovers more slowly than in 0.6.1. The drill needs 50 minutes of a quiet machine.
2. **A slow or lost server costs more than its share,** both [among mirrors](a-tenth-too-little.md) and [in lookup cells](a-run-on-a-thousand-machines.md#what-we-had-feared-and-what-happened). That keeps a third of the read tier idle.
3. **The grown log** has not run since monitoring got [its gate](monitoring-passes-a-gate.md), and the gate takes any slowness for load.
4. **Fewer cores.** [Where the time goes](where-the-time-goes.md#what-stands-in-the-way) lists what keeps the story from 128.
5. **Named operators,** and an erasure that costs only what it erases, are not begun.

A run at full size takes 35 to 42 minutes and 320 to 370 core-hours. Its command is in [the manual](../docs/performance.md#the-full-size). `cases/adapt.py` makes a copy of the outside cases that runs on this release.
Fresh seeds were taken from 100,000,000 up, so start the next at 110,000,000.

## What the fourth part changed

| Area | Gain | Open |
| --- | --- | --- |
| [Filled caches](filling-the-trails.md), and [popular labels](hot-ranges-in-lookup-cells.md) | On [a hundred small machines](a-hundred-small-machines.md), lookup cells took 17 cores in place of 28, though on quieter hosts. | No change was timed alone there. A range's holders still fill up together. |
| [Monitoring's gate](monitoring-passes-a-gate.md) | An overloaded small grown log finishes 60 to 80 calls a second, where it fell to one. | No call is cheaper. |
| [The manual](the-operators-manual.md) | About 19,000 words in place of 46,000, beside [a specification and a generated reference](a-specification-and-a-reference.md) | Some 10,000 words only moved to the packages' READMEs, which have 56,000. Several private words remain in the code. |
| [Packages](the-last-checks-of-0.7.0.md#the-packages) | One command builds a release. | CI takes 28 to 37 minutes, for a goal of 22. |

## What the third part changed

| Area | Gain | Open |
| --- | --- | --- |
| [The move's pace](a-move-that-stays-fast.md), and [slow leaders](a-starved-leader.md) | 40,000 labels a second throughout, and no missed update | A label is [hardly cheaper](what-a-moved-label-costs.md). A voter that lags still stops updates if its peer fails, since [waiting for it lost](a-move-waits-for-a-straggler.md). |
| [The wave](the-limit-of-the-wave.md) | 117 s in place of 202, partly since generators share their sleepers | 98 kB and 3.4 ms for a sleeper. The first 35 s wait for the disk. |
| [Packets](packets-cost-as-much-as-searches.md) | Half as many in a benchmark, and a seventh fewer at full size | A search's own time is unchanged, and its median wait rose by 2 ms on one machine. [One lost server](a-tenth-too-little.md) can cost a third of the lookups. |
| [Lookup cells](lookup-cells.md) | A read tier with no mirror | It costs [1.4 to 1.7 times the mirror](mirror-against-trails.md), so both stay. Erasure is no cheaper. |
| [The grown log](an-eighth-with-trails.md) | 22,000 lookups a second from an eighth, where 1,250 had half filled it | The target is 25,000 at 60 ms, with all monitoring. A lookup costs 0.44 of 0.6.1's, for a target of 0.25. |
| [Status](trouble-is-timed-from-outside.md), [history](who-wrote-a-version.md), [the brake](a-brake-on-retirement.md), [the chart](a-chart-that-survives-changes.md) and [`plan`](sizing-a-cluster.md) | [A newcomer named six faults of six.](a-stranger-reads-the-status-page.md) | Retries count twice in the page's lookups. The changes to the chart have had no second reader. |
| Safety | [Borrowed records](what-a-share-leaves-out.md) use the share that was pulled. [A reseed](reseeding-behind-a-signed-head.md) keeps a head that only a witness has. [The fence](the-fence-needs-a-live-mover.md) stops with its movers. | |

Reviewers found no wrong answer this time. They found leaders that flapped in two ways, a panic, two changes that slowed a healthy move, and a registrar that could put its own bytes in a receipt.

## What the second part changed

| Area | Gain | Open |
| --- | --- | --- |
| [Workers](workers-replace-the-gate.md) and [windows](windows.md) | At five times capacity, an edge gets 85% or more of it answered, most within 25 ms. | The overload drill has had no whole run, and three strikes fail. A flood that ignores windows gets less than before. The path is no nearer its floor. Admission has 1,500 lines and ten classes. A waiting update still holds 16 KiB. |
| [Connections](shared-connections.md), and [many servers](a-thousand-servers.md) | Two connections for each pair of nodes, and a tree for the feed | A sequencer's memory grows 2.5 times from 33 nodes to 300. |
| [The top](the-top-of-the-whole-tree.md) and [trails](trails-that-check-themselves.md) on replicas | 0.66 of a lookup's time, and 0.6 of its bytes | The target is 0.25, and the edge pays 30% more. Lookup servers still mirror. The grown log has not run. Erasure is no cheaper. |
| [Borrowed records](any-lookup-server-answers-any-search.md) | No miss with three of seven lookup servers stalling | Updates and monitoring still wait for a slow holder. |
| [Updates beside a move](updates-are-not-bulk.md) | A fortieth of the refused writes when epochs fill | Not tried under users' load on real processes |
| [The wave](a-cheaper-sleeper.md) | 0.75 of 0.6.1's time for a sleeper, and 97 kB at full size in place of 121 | 202 s, for a target of 120. The generator is [no cheaper](a-cheaper-edge.md). |
| [Signers](keys-in-a-service.md) and [the hybrid suite](hybrid-suite.md) | Both work, and were reviewed | Queued lookups repeat the long signature, which cost 16% more bytes in one starved move. |

## What the first part changed

| Area | Entries |
| --- | --- |
| P3 without clocks, and heads dated ahead | [The horizon](a-horizon-for-the-fence.md), [timestamps](a-majority-for-each-timestamp.md) |
| Witnesses, abandoned logs and scripts | [Seats](only-old-seats-seat-new-witnesses.md), [quiet](an-abandoned-log-must-be-quiet.md), [terminals](a-terminal-changes-nothing.md) |
| Backups | [Heads](a-backups-head-is-the-operators-choice.md), [quotas](backups-at-a-quota.md), [retention](retaining-erased-values.md), [stray values](backups-leave-no-stray-values.md) |
| Erasure and publishing | [Repeats](repeating-an-erasure.md), [withheld versions](withheld-versions.md), [copies](a-copy-says-why-it-is-out-of-step.md) |
| The client and tokens | [Bases](every-write-names-its-base.md), [revived keys](a-revived-key-is-an-error.md), [past values](past-values-need-a-round.md), [tokens](safe-defaults-for-tokens.md) |
| Towards the clean run | [The model](a-model-that-runs-short-of-memory.md), [waits for the disk](a-disks-wait-holds-no-processor.md), [memory](a-lookup-servers-memory.md), [edges](edges-names.md), [reports](a-run-that-explains-itself.md) |
| The request path's first steps | [Connections](idle-connections.md), [slow links](hedges-on-a-slow-link.md) |
| CI | [Two queues](ci-schedule.md) |

Every safety fix had a reviewer, a model that had not written it. As in the last round, **they found wrong answers in the new fixes themselves:** a replaced voter that vouched for the fence, a fork by `up`,
a repeat that destroyed a later key, and a revived key that came back after one `monitor`. A second reviewer found five more faults beside the first repairs, and a third found none.

### What the safety fixes cost

`drill wave --scale 0.004 --seed 81733 --check-share 0.2` ran alternately on an idle AMD EPYC of 32 cores, each commit with its own generator. No run had a miss or a violation.
The later commit has the fixes and the edges' names, but not the last repairs, or the changes to pages and connections.

| | a4ed8516 | 9863ac64 |
| --- | --- | --- |
| Servers' time, s | 330, 268, 263 | 305, 290, 274 |
| Lookups' p99, ms | 11.3, 9.5, 9.2 | 10.1, 9.6, 9.2 |
| Lookups answered with no call to another server | 94%, 95%, 94% | 69%, 68%, 73% |
| Servers' time for a sleeper, ms | 5.3, 3.2, 3.2 | 3.5, 3.4, 3.3 |
| The move, s | 48.2, 48.0, 47.2 | 46.8, 46.6, 46.3 |

The host was short of processors in the first pair. The other two put the cost at 4 to 8%. This move is shorter than the horizon, so every unmoved label needs a round, where at full size an eighth would.
The part's final product code then ran the same way, with `--seed 92417 --check-share 0.1`, again with no miss or violation:

| | a4ed8516 | 4a49307e |
| --- | --- | --- |
| Servers' time, s | 315, 259, 261 | 276, 283, 275 |
| Lookups' p99, ms | 10.8, 9.0, 9.5 | 8.8, 9.1, 9.1 |
| Servers' time for a sleeper, ms | 4.3, 3.0, 2.8 | 3.9, 4.0, 3.8 |
| The wave, s | 5.1, 3.6, 3.3 | 4.2, 4.2, 3.8 |

So the whole costs 6% at the median. **A sleeper now costs 30% more at the median,** where it cost 6% more at 9863ac64. We have not found why. The changes between the two are to pages, the collector's room, connections and the last repairs, so time those apart before working on the wave.

Across regions the fence's price is larger: a lookup's p99 in a move is now one round trip, 75 ms in the simulation against 8.

### The tidying

| Step | State |
| --- | --- |
| The release's name | 0.7.0-dev, which a test ties to the changelog. Another checks the table of formats. |
| Support for servers before 0.6.1 | Five calls and most fallbacks are gone. Left: IDs that stand for 0.5.0 in `incarnation`, which stored rosters also hold; `WithdrawVote` and `identify`, whose "unknown call" still passes; optional tails in `protocol`, and their comments. The first two touch voting, so they need a review. Only tests call `Steer`. |
| `move` | Split into `mover` and `operator` |
| `admin/deploy` | The record of erasures is now `admin/erasurelog`. The guards and the nodes' configuration remain, since they share the private state of one `init`. |
| The four checks of the operator's folder | One, with an argument for who must answer |

We had expected the fixes to shrink the code, since most were designed as deletions. With the fleet's new reports, the source outside tests grew by about 4,000 lines.

## Left open by the first part

| What | Entry |
| --- | --- |
| Many outside cases now fail in their set-up. They call `Update`, or need `--trial`, `--head`, `--is-off` or `issuer`. `cases/` has a script for the first, and a patch for 22 cases of backups. The suite has not been run as a whole. | [Bases](every-write-names-its-base.md) |
| With a fast disk and busy cores, a server that is short of cache is no better than before. A log on its own disk still costs a system call for each cached page. The shortage has not been measured on the final code. | [Waits for the disk](a-disks-wait-holds-no-processor.md) |
| A repeated erasure of 100,000 labels takes five to eight times as long as the first, and one ended as interrupted. | [The review](review-of-repeats-and-withheld-versions.md) |
| No test would fail if the node stopped guarding its own disk, or bounding its threads. A phone can drop a hedge that is faster than the reply that it keeps. | [The review](review-of-pages-and-memory.md) |
