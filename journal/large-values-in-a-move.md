# Large packets and large values in a move

A move should keep about five seconds' work frozen. Two faults broke that, both because the pacing saw only small
messages and counts of labels. All figures are in simulated time, from `simtest/large_test.go`, on one seed.

## A mover that loses its large packets

Its surveys and its reports to the leader are small, so it passed for healthy. The other movers then waited 30 epochs
before they took its lane, as they do for a slow cluster, and `status` had nothing to name.

| Option | Verdict |
| --- | --- |
| Wait less than 30 epochs | Not built. A slow cluster would have all its work done twice. |
| Report trouble when copies keep failing | Not built. A lost packet and a late head both end in a time-out, so load would set movers aside. And a mover that is set aside copies nothing, so it could not tell when to return. |
| Have a replica of each log echo 12 KiB at each look | Chosen. An echo waits for no head, and goes on while the mover is set aside. |

A failed probe is reported as the mover's trouble, so the existing rules apply: the leader sets the mover aside if
another is fine, and otherwise the fence stops and `status` shows the message. Three replicas that have just answered
the survey must all fail. A replica of 0.5.0 refuses the call as unknown, which counts as passing.

With two movers, the longest freeze fell from 31.8 s to 7.8 s, in either direction of loss. A lone mover that has the
fault from the start froze all its labels, and now freezes none. While another mover covers for it, only the faulty mover's own log names the fault.

## Large values

The sequencers allow 1,024 frozen labels beyond what the movers have shown that they manage. At 64 KiB each that is
64 MiB, and a piece moves one page of 1 MiB in two epochs. Counting bytes in the census would change what cells vote on.
So each mover takes the mean size of what it reads, and holds the fence at the last five seconds' work plus 4 MiB.
A fixed bound on bytes was not built, since it would cap the pace of a large cluster.

| Accounts | Bound | Most frozen | Longest freeze | Whole move |
| --- | --- | --- | --- | --- |
| 1,200 of 64 KiB | none | 1,025 | 9.9 s | 21.0 s |
| | by bytes | 390 | 5.0 s | 21.0 s |
| 20,000 of 2 KiB | none | 6,405 | 1.9 s | 15.1 s |
| | by bytes | 4,818 | 1.9 s | 20.0 s |

So the price is a slower opening when values are of middling size. For values of 100 bytes the allowance is 40,000
labels, which is more than the sequencers open with.
[A review](a-review-of-the-last-fixes.md) found that it could still slow a full-size move, so it now applies only above 4 KiB an account.

The first guess was that fewer than 300 would be frozen, and the test first asserted that. But the movers gain pace, and
five seconds' work grows with it. The test asserts the time frozen instead, which is what an update waits for.

The trial batch is frozen before any value has been read, so it is still bounded only in labels.

Both changes only lower a mover's hold, which can delay the fence and nothing else.
