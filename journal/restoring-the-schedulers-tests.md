# Restoring the scheduler's tests

[The workers](workers-replace-the-gate.md) loosened some fault tests. We put each back as it was at db49770d, and five of them failed. Figures are simulated, except for the bench's.

| Test | Restored | It gave | Now |
| --- | --- | --- | --- |
| `TestWorkWithNoTask...` | 1,000 answers, not 900 | 930 | Passes |
| `TestNamesGainNothing...` | Answers after the flood count too | Names got 25 to 44% more | Passes |
| `TestFiveTimesTheCapacity...`, which is new | Nine tenths screened, as first written | 89.7% | Passes |
| `TestAnEdgeServerKeepsItsShareAmongPhones` | The edge has no name | A wait of 54 ms, against 50 | Passes |
| `...WhileABurstIsRefused` | No reader that pays | Bystanders were refused | **A known issue again** |

**The first three had one cause.** For as long as a queue shed, its jobs had a tenth of their patience, so it dropped work that it could have answered.
A flood under several names never shed, and kept its backlog. Patience is now cut only while the queue is longer than the whole server could answer in time, or while its excess is being screened.
Our first try left out that second case. It passed every test, but in `bench overload pipeline` only 77 and 62% of the answers came within 25 ms, against 96 and 95% before.
With it, three runs gave 98%, at 68 to 69% of capacity (before: 65 and 78%). An expiry in a shedding queue also cuts its window to what is left, so the excess is screened and does not expire.
The first two tests call no `Screen`, so a real pipeline's flood still loses its backlog when it ends, and names can still put off shedding.
A flood that cannot be screened therefore keeps up to 500 ms of work in its queue, and its answers are older. We did not make names shed by their token's length, since steady edges share tokens with floods.

**The fourth is a tuned constant.** A token waits in the common queue until it has used 4 ms, where that was 5. We did not give a queue to every token with a high rate, since an operator may give that rate to all phones.

**The remodelled burst is true of a pipeline,** and stays as a test of its own. The original is true of HTTP, where each connection has a reader that pays nothing.
The test of a large publication was never changed, and passes by a real fix.

**The jammed replica** again shows that an update is saved before an earlier sleeper is answered, and that the sleeper then is. Classes no longer share turns, so another test
has updates overtake 1,200 sleepers that wait for the same core. The gate's strict order is gone by design: monitoring has a sure share beside a flood of updates.

## Other servers' questions

Beside phones that offered twice the capacity, a witness's consistency request took 103 ms after 100 ms of the flood, against 8 ms when calm. Other servers' lookups now have a queue for each role,
and take under 20 ms more than when calm. That is a fair share and no strict priority, and their patience is 500 ms where the gate gave 2 s.
Each keeps its own account, so memory and shares are as they were. A phone's own request for a head still has no priority over its token's searches.

## Second reviews

- **Refusals in a class whose turns are stuck** looked only at the neediest queue. One that is never served stays the neediest, so callers over HTTP kept a pipeline's expired jobs from their refusals. Every queue is now looked at.
- **The log tree's view** held, by reading. Only the task that grows it writes the mapping, a mapping made during a close is unmapped by that close, and every failure falls back to the file. A mapping that keeps failing costs each read two more system calls.
- We found nothing in the limit on a top's depth, the mark of late peers, or the test that no core is lost.

## A further reading

A model that wrote none of them read 3b807118, e5400162, 107d03c0, f2e1a6e4 and 666c7ac8. These figures are simulated, on one core.

**Shedding could outlast its flood for good.** Each refusal by `Screen` renewed it. A pipeline that ignores its window sent 60 ms of work every 75 ms, and lost none of it when calm.
After a flood of 0.6 s it lost two thirds in each of the next ten seconds, with the core mostly idle. Bursts of 40 ms recovered by themselves. Shedding now ends once the queue has stood empty for 20 ms, and that caller loses nothing after the first second.
Ending it whenever the queue empties was not built, since a screened flood's short queue may empty between two reads. A caller whose gaps are under 20 ms is not helped.

**The test of precomputation** had been replaced by one that shows only its class. As it was in 0.6.1, it failed: the call took 2 ms behind syncs, where it must take 300.
That was a real loss. With syncs that need 95% of the core, background work kept its weight, and 34 of 380 syncs were refused. A precomputation now stands back while syncs wait, for up to a second a call.
None is refused then, their longest wait falls from 345 to 24 ms, and the background work gets a third as much done.
It does not stand back for updates, as it did behind the gate. Those queue at busy voters throughout a move, and a proof that is not precomputed is made later in a class of greater weight.

We left two things. A loan of a record has no ticket, so it goes ahead of a replica's fresh lookups, but it is one read for a lookup that has begun elsewhere.
A parked request at the head of a queue hides the expired jobs behind it, until its own patience ends. We found nothing in the other three commits.
