# A review of the workers, the shared connections and the feed's tree

This reviews [the scheduler](workers-replace-the-gate.md), [the shared connections](shared-connections.md), [the changes for a thousand servers](a-thousand-servers.md),
the edges' windows, and the overload drill's gauge. All timings are from one crowded machine.

## What was found

**A loader waited for the core that it held.** It hashed in a turn, and between pages it paid for a step, which queues for a core. Under the gate a step needed no core.
With a loader for each core, every step now waited until the scheduler took the turn for stalled. Each half was right by itself, and no test times a load. The turn now ends before the step.

| Loading one small log, two runs each | Before | After |
| --- | ---: | ---: |
| One core, seconds | 2.2–2.6 | 0.64–0.70 |
| Of which the steps waited | 1.5–1.8 | 0.06–0.09 |
| Two cores, seconds | 1.4–2.0 | 0.46–0.59 |

We read the other callers of `Steps` and `Pay`, and none holds a turn. Computing takes no time in the simulation, so any time charged there is a wait with a core held.
A build that printed each such charge found, in twenty seeds of ten kinds, only peers' reads of paths from their disks. It cannot see the loader's kind of fault, since no step falls due there.

**A piped request got no refusal while its class's turns were all stuck.** A job expires only when its queue is served, and a full class is not served.
With one core and one update's turn stuck on the disk for a minute, another update waited 59 s. A full class is now served if its next job has expired, so that is refused after its usual 2 s.

**The test of renewals failed under the race detector.** Its host took `host.Forever`, which is negative, for a limit that had run out. It now uses the real host's wait, and still fails without the back-off.

## The changed tests

- The test of one log's hung epoch had gone with no replacement. It is back, and passes.
- Nothing noticed if sequencers held no calls over an election. A test now does: 59 calls are held and answered, against none without the poll.
- The test of tombstones' hints still fails without the rule that it guards.
- The tests of connections changed only in their names for lanes. The one for an idle connection that is kept now uses an urgent method.
- Four of the gate's promises are given up, and their tests with them: caps on bulk work's cores, respites, shares in proportion to tokens' rates, and priority for other servers' questions.
  The last means that a witness's request for a consistency proof waits in the phones' common queue. We did not measure that in a flood.
- The test of a jammed replica no longer shows that an update overtakes a sleeper, only that it does not wait for one.
- The drill's gauge is at least as strict. Its share is the earlier one times a factor of at most 1, and only the misses during its own overload are dropped.

## What held

- **The fence.** `Rounds.Enter` puts a lookup in a round that has not begun, and that round sends its renewal only after it begins. Both of a lookup's waits are on that one round.
  The back-off and the leader's rest only delay a round's start, and a lease is still timed from just before its call. So P3 rests on what it did before.
  Seeds 83,417,000 to 83,417,039 passed for the move, lookup servers, the feed's tree, lost and fast leaders, and regions.
- **The feed's tree.** Few tests have over 16 lookup servers. So a build gave every cluster that has any seven of them, in a tree with two children each, and gave those to every test of reseeding too.
  Of 120 tests of reseeds, seals, retirements and lookup servers, 107 passed, as did 48 seeds of twelve kinds. The other 13 fail with seven servers and no tree too. We did not read why.
- **Cores.** A new test drives the scheduler from real threads, with cancellations, stalls and a second task that leaves the ticket's core. Every core comes back, and the race detector finds nothing.
- **Real processes.** Nodes built with the race detector went through 88 s of overload and leaders' faults, and through a move, a seal and a wave, with no race and no crash. At the lowest priority on a full machine they missed many lookups.
  The failover drill, at 2,000 lookups a second on four cores, missed nothing in 13 faults. Both rolling upgrades passed.
- **Grants,** by reading. A grant is at least 1, every search gives its place back however it ends, a held search is shed after 500 ms, and the next answer with no grant lifts the limit. So a wrong grant slows only the server that gave it.

## What was not tried

- A roll from 0.6.1 with over 16 lookup servers. By reading, an old parent refuses the pull, and its children go on to the stand-in and the cells.
- Lookups that hang on one log's disk without leaving their core. Each would keep it for 2 to 4 ms and never be charged, which would slow a shared server's other log.
- A leader's loss just after an overload. Searches that wait for the leader fill a window, so an edge may shed others for the 2 s that the window lasts.
