# Why the overload drill still fails

`journal/monitoring-backlog.md` left five strikes failing or slow. We profiled one lookup server of the old log in each, with `perf`, and tried some fixes. `journal/a-crowd-of-owners.md` says what was then built for the owners.

## How far to trust the figures

Each figure is one run, on six cores of a crowded machine, on tmpfs. The sealed strikes have seed 52807, and `release` before the move has seed 11. We watched for 25 to 40 s, and not the drill's 75.

The drill gauges its shares afresh each time, and that decides the outcome. `slow-cell+owners` missed 17,373 bystanders when the sealed log's lookup servers got 0.12 of a core, and none when they got 0.2.
So for comparisons we fixed the lookup servers' shares, in `nodes.hold`. That was not enough, since the machine's own speed varied too. The generator's lag is given as a sign of that, though a collapse raises it as well.
**Repeat each row on a quiet machine before building on it.**

## A crowd of owners

### Cause 1: a refused handshake is retried at once

A full server refuses a handshake by closing the connection. The client takes that for an outage, and `Network.Stranger` gives every anonymous request a fresh budget of retries.
In simulated time it makes over nine tries in 200 ms, against one after a refusal for load (`TestAnAnonymousRequestRestsAfterAClosedConnection`).

In a collapse, 9,525 owners came with 63,317 refused handshakes. Closing sockets took 17% of the server and accepting them 16%, against 7% for TLS handshakes and 6% for all answers.
So our guess that the cryptography fills the server was wrong: the refusals do.

By our reading, such a request also gives up after the 750 ms of a lookup, since `Stranger` sets `call` after `Begin` has fixed the patience. The comparison is then left unmade.

### Cause 2: a handshake has a place in every round

On one core, a round is eight lookups and one handshake, so lookups get half of it and not three quarters. In simulated time, lookups that need 70% of a core lose 463 of 2,800 (`TestLookupsGoBeforeAFloodOfHandshakes`).

### Fixes tried

- **Rest.** `Stranger` marks its delivery. In `nextAttempt`, after `Unavailable` or `Overloaded`, that sets `hint = max(hint, 2 s, min(time so far, mostRest))`, and puts off `hopeless` as the case for overload does.
  It delays a comparison by 2 to 4 s for each dead address, and phones of earlier releases would still storm.
- **Debt.** In the first pass of `gate.release`, the handshakes' lane owes what it has spent. Each round repays `max(3/4 of what is left, 50 µs)`, and the lane is skipped while it owes. The second pass is unchanged.
  It passes the test of cause 2. But bystanders on new connections wait in that lane too.
- **Sixteenth.** `keptPart` is 16, and not 4.
- **Early refusal.** `listener.Accept` refuses at a sixteenth of its usual backlog.

| Share | Change | Bystanders missed | Handshakes refused | Owners finished | Generator's lag, p99 |
| --- | --- | ---: | ---: | ---: | ---: |
| 0.124 | None | 35,242 | 63,317 | 296 | 1,294 ms |
| 0.124 | Debt | 25,543 | 41,706 | 1,027 | 190 ms |
| 0.124 | Rest | 2,361 | 932 | 4,965 | 4 ms |
| 0.124 | All four | 28,982 | 20,680 | 281 | 188 ms |
| 0.15 | None | 25,246 | 49,650 | 1,048 | 549 ms |
| 0.15 | Rest | 21,777 | 21,017 | 1,095 | 221 ms |
| 0.15 | Rest and sixteenth | 1,002 | 639 | 6,463 | 9 ms |

Two of the four runs with the rest did not collapse, and all three without it did. The run with all four was missing lookups before its strike began, and the second with the rest alone began at a load average of 274.
The base load alone kept these servers 82 to 100% busy. The rest is the first thing to build, but no run with it reached zero. The sixteenth and the early refusal were not measured alone.

## A minute's load at once

### Cause 3: equal shares for a steady token and a flood

In simulated time the steady token loses 480 lookups of 2,800 (`TestASteadyEdgeServerKeepsItsLookupsBesideAnothersFlood`).

### Cause 4: an update counts as one lookup at the gate

Its new token is verified there too. If that makes it three times as dear, lookups lose 260 of 2,800 (`TestLookupsGoBeforeAFloodOfUpdatesWithNewTokens`). That ratio is assumed.
In the drill, tokens took only 9 to 11% of the server, so this cause is a small one there.

### Fixes tried

- **History.** `Backlogged` counts, for each account, the lookups that came while it had none waiting. In the lookups' lane, `fairQueue.step` is multiplied by the largest such count over the account's own, held between 1 and 8.
  Only tokens above the usual rate are affected. A real form needs the counts to decay, over minutes. It would not help against a flood from a token with as long a history.
- **Dearer updates.** The debt above, for the updates' lane, at six times their cost. It passes the test of cause 4, but fails `TestUpdatesGoOnBesideAFloodOfLookups`.
- **Later returns.** `Postpone` books refused updates too, on a clock of their own, 2 ms apart and for at most 2 s.

| Change, at a share of 0.276 | Bystanders missed | Updates refused | Recovery |
| --- | ---: | ---: | --- |
| None, in the earlier entry | 2,477 | 35,727 | 14.5 s |
| None | 842 | 34,350 | 10 s |
| History | 53 | 34,907 | 14.2 s |
| Dearer updates | 2,247 | 78,265 | over 25 s |
| Later returns | 2,051 | 18,503 | over 25 s |

The last two ran beside the whole test suite. Only the history is promising. Of its 53 misses, 20 were on new connections, which have shown no token yet.

## Late recovery: no cause is proven

- **`veterans`** recovered in 0.5 s and missed nothing. The earlier entry's slow run was on a busy disk.
- **`owners`** after the seal passed at a share of 0.2, with a recovery of 6.4 s. Its backlog took 32 s to drain, and lookups' p99 stayed close to the limit of 100 ms meanwhile.
- **Landmarks' tops** (`TopCache.appendLandmark`) took 27 to 32% of the sealed server in the first 14 s of a crowd. Each server reads 8,192 paths for each, just as the owners arrive. Reading them at the seal was not tried.
- **The collector** takes about half of the server for half a second, every 2 to 4 s, so we guessed that it set the p99. With it off, `owners` was worse: a p99 of 213 ms against 78, and a recovery of 28.6 s.
  That run had a busier machine, and paid for fresh pages, so it settles nothing.
- **`restart-lookups`** missed 17 at a share of 0.23, against 208 at 0.16, and recovered in 7.4 s. All were refused at the gate within about a second of readiness.
  Hardly any monitor finishes during the outage, and their batches then take 38 to 56% of the server. No fix was tried.

## A review of the pipelines' later tokens

We found no way to an answer without a valid token. `ask` verifies before it calls the backend, and a recalled pass needs the same signed part and signature, unexpired.
Each frame has its own buffer, so a waiting request's token cannot be overwritten. An unverified request is charged to the newcomers' account, and never to an earlier token.
Only public operations, which need no token, use the place and memory of the pipeline's last valid one.

But all pipelines share the newcomers' account, and a forgery costs its sender nothing. So one valid token lets a pipeline get every other pipeline's new tokens refused
(`TestOnePipelinesForgedTokensShutOutNoOthersNewToken`). One remedy, not tried, is to verify a pipeline's tokens as they are read again once one has failed.
