# A backlog of monitoring at a lookup server's door

## The problem

Once calls to replicas were bounded, `drill overload --phases before --triggers owners --seed 11` still collapsed. 9,500 owners return within 15 s.
In two runs 26,545 and 17,885 bystanders' lookups were missed, and about 14 of the base load's 42 monitors a second finished. The replicas were 50 to 80% busy. The lookup servers were full, and did little.

The counters and the code showed four links.

1. Each monitor sends one anonymous request, on a connection of its own. It was classed as monitoring, so it waited 1.5 s, was refused, and came back with a new handshake.
   Handshakes go before monitoring. So refusing the request cost more than answering it, and starved the work that would have ended the backlog.
2. Those waiting requests filled the connections. A connection that waits for the server is never evicted, but a pipeline never counted as waiting. So the server closed its edges' pipelines.
3. A batch of monitoring counted as a sync until its work began. It filled the syncs' memory, and was told to return in 100 ms.
4. The refused came back at a rate that grew with their number.

## What each fix gains

Each row is one run on a busy machine, watched for 20 to 25 s after the last owner came. Differences under a factor of two mean little.

| Change, alone | Bystanders missed | Owners finished, of 9,500 |
| --- | ---: | ---: |
| None | 17,885 | 1,500 |
| The anonymous request is short work | 360 | 2,000 |
| Working pipelines are not evicted | 9,353 | 940 |
| A batch is classed as it is read | 7,973 | 2,000 |
| Refused monitoring books a later return | 51,210 | 20 |
| All four | 0 | 7,000 |

The later return does nothing alone, since the batches were not known as monitoring. We do not know why that run was worse than none. With all four, 72% of a server's time went on proofs.

That last run missed one sync for lack of memory, so monitoring now stops at a quarter of the memory and not at three eighths. The four single rows have that change too.

Sparing pipelines could let a token's holder take every connection. So only pipelines that have shown a valid token and had a reply within 10 s are spared, and only while pipelines have at most half of the places.
The anonymous request needs no token, so as short work it competes with lookups. Its cost is bounded, at ten entries, and requests for heads and consistency were already short work.

## A minute's load at once

`--triggers release` sends 6,000 updates, 2,500 monitors and 8,000 lookups within a second.

| Change, each on top of the last | Bystanders missed | Recovery |
| --- | ---: | ---: |
| The four above | 11,675 | 14.5 s |
| A queued lookup counts 1 KiB, and borrows its buffers when it starts | 5,705 | 16.7 s |
| A pipeline's new tokens are verified behind the gate | 2,477 | 14.5 s |

Nearly all of the first misses were for memory. A lookup counted 16 KiB while it queued with no stack, so a token could queue about 200 ms of lookups, against a patience of 500.
Our first form of that fix let a caller who reads nothing queue ten times as many replies, which an existing test caught. A queued lookup now starts only if its connection's unread replies fit in the token's memory too.

A profile had 67% of the server verifying owners' tokens in the pipelines' read loops, ahead of every queue. It is now 14%. No request reaches the backend before its token is verified, and a pipeline's first token is still verified as it is read.

We also tried to count all small tokens' lookups as one token's memory. That missed 30,945 bystanders and 5,301 of the burst's updates, so we dropped it.

## What is left

`release` still fails. Nearly all of its remaining misses fall in the two seconds of the burst, when another token of the same rate offers four times the base load's lookups.
Tokens of equal rate get equal shares, so a base load that needs over half of a server is then refused by design. We considered shedding the token that asks for most, but that punishes
the steady edge whenever a flood is smaller than it. Favouring a token for its recent history would protect it only for as long as that history lasts. We changed neither the rule nor the drill's tokens.
The burst's updates also take about 15 s to drain, and the base load's updates wait among them.

While a backlog of monitoring keeps a server fully busy, its lookups have a p99 of 110 to 230 ms on a third of a core, where the drill allows 100. We did not find out how much of that is the kernel's throttling.

So `owners` misses no bystander, and still fails on recovery. With seed 52807 that took 25 s after the seal. Before the move, 198 owners were left after 75 s, and the base load's monitors had a p99 of 66 s.
There the new log's lookup servers were full. Every owner asks them too, and the drill gives them only the least share.

After the seal, `lookups` missed 127 bystanders, and it and `veterans` took 43 and 64 s to recover. Other programs were writing 300 MB a second to the same disk, and heads stalled for up to 12 s.
With the cluster on tmpfs, both missed nothing and recovered within a second. Each strike's row now says how long the machine waited for disks.

Two strikes of that run on tmpfs failed. `restart-lookups` missed 208 bystanders, and recovered in 16.5 s. **`slow-cell+owners` missed 17,373, and had not recovered after 75 s.**
The slow cell was not full, but the sealed log's lookup servers were. They had 0.12 of a core, against 0.19 when `owners` alone missed none. By calculation, the owners' anonymous
handshakes alone need most of that: 210 a second for each server, at about 0.4 ms. The gate gives handshakes one place in every round, which on one core is most of the round.
We did not profile it. The next thing to try is a round that carries a handshake's excess over to later rounds.
