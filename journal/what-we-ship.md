# The example balancer, the alerts, and the time that tests take

## nginx keeps no opinion of a server

By default nginx shuns a server for ten seconds after one failure, so restarting two replicas in turn left it none. It also waited a minute for a frozen one.
The example now has `max_fails=0`, plain round robin, and time-outs below the phone's. With one of two replicas frozen, 20 lookups took 3 s, and none failed.

Two other designs were thought through, and not built. Listing each server again as a `backup` would keep the shunning, but with a time-out of 300 ms one slow search
would then take a healthy server out for ten seconds, and move its load to the rest. `least_conn` steers away from a frozen server, but toward one that
refuses at once, and an update cannot be sent on to another. The price of what we chose is that a frozen server's share of lookups is 300 ms late.

## A pod that is gone has no series

Prometheus drops the target of a pending pod, so no rule about `up` can miss it. Remembering yesterday's nodes would page for every node that is removed on purpose, and
cannot tell a sealed log that has died from one that has retired. So every node reports how many of each role the cluster file has. Memory
is used only where no node reports that, as when the whole deployment is gone.

## Where `make test` spent its time

At 0.3.0 it took 11 minutes on five cores of a busy shared machine, and its tests used 1,695 s of processor time.

| Packages | With the race detector | Without |
| --- | --- | --- |
| The simulation | 413 s | 60 s |
| Admission, nearly all in one test | 378 s | 73 s |
| The store | 252 s | 34 s |
| `kt` | 112 s | 21 s |
| The registrar and the sequencers | 126 s | 25 s |

We had guessed that the tests of real clusters were the cost. They mostly wait. The admission test is slow because the simulator cannot know
that a channel has closed without looking, so it looks at every waiting task at every step, and a flood has thousands.

No test was shortened. `make test` runs those packages without the detector, and `make test-long` with it. The one admission test
runs only there, and without the detector, which can find nothing in a simulator that runs one task at a time.

The tests then used 667 s of processor time, and 958 s with compiling, although more had been added. The wall time of 7 min 48 s says little, since
the machine had three to four times as much work as cores. After that run we also put the heavy packages beside the clusters' tests, at a lower priority, which is not measured.
