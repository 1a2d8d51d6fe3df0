# A cheaper generator

## The problem

One of 28 generators must make 7,140 lookups a second. With its edge inside it and a cold memo, it could not do that on six cores of a busy machine: it lagged 459 ms, and lookups were missed.
New VRF proofs took 40% of it. The aim was 0.55 of the time that release 0.5.0's generator takes for a lookup.

## What we changed

The cluster had 300,000 accounts, of which 60% had moved. Each column is one profile, of the first 20 or 30 s.

| µs for a lookup, with its share of the other load | Before | After |
| --- | ---: | ---: |
| All | 787 | 575 |
| VRF proofs, with the memo | 330 | 125 |
| Growing stacks | 35 | 2 |
| The edge's expansion of answers | 77 | 65 |
| Hashing prefix paths | 54 | 59 |
| Allocating | 52 | 55 |
| Lag at p99, ms | 459 | 4.7 to 10 |

- **Proofs are gathered across lookups.** A lone search has two to six, and the lanes take eight. A new proof waits up to 1 ms for others, which counts in the lookup's wait. We did not measure the lanes without gathering.
- **Goroutines are reused,** the latest first, for the load's operations and for the client's attempts. [An earlier pool](a-steady-generator.md) had saved almost nothing.

We put the gathering in `kt.Memo`, and not in a transport, so that it covers closings, updates and the making of devices too.

It changes no verdict. A batch only calls the function by which `Precheck` fills the memo, with claims of one log. Each response is then verified whole, and a proof that the memo lacks is checked alone.
Every caller waits for each batch that holds its claims, since those share memory with its response. A phone's memo does not gather.

## Against 0.5.0

**Nothing was halved.** A lookup takes 0.86 of 0.5.0's time, a sleeper 0.73, and making devices about 0.7.
Each program ran `drill wave --scale 0.003 --lookups 5000` with its own servers, of one cell, on the same nine cores of a busy machine. The last column includes other changes to the edge and the client.

| | 0.5.0 | d1ce09e4 | 858ca2f0 |
| --- | --- | --- | --- |
| Generator, µs a lookup | 621, 648 | 649 | 545, 549 |
| Generator, ms a sleeper | 5.7, 5.6 | 5.4 | 4.1, 4.2 |
| Making 6,000 sleepers, s | 7.4, 8.0 | 7.7 | 6.1, 4.6 |
| Lag at p99, ms | 52, 34 | 348 | 17, 14 |
| Servers, ms a sleeper | 4.0, 4.1 | 4.4 | 4.8, 4.6 |

We did not look into the last row.

## What is left

The rest is flat. These were not built, and each gain is an estimate from the profile:

| Change | Gain |
| --- | ---: |
| Hash two prefix paths side by side, which changes the verifier | 4% |
| Huge pages for the tops and the memo | 3% |
| Remember whole prefix proofs | 2% |
| Verify the short form without expanding it, which would be a second verifier | 15% |
