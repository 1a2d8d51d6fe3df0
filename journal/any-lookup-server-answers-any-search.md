# Any lookup server answers any search

## The problem

In a run of `deploy/fleet/256.toml`, the hosts withheld 50 to 70% of the processors from two to four of the old log's 14 lookup servers, in bursts.
Each label's record is on two servers. Whenever both were slow, its lookups failed, and 1 to 4% of all lookups were missed while the other servers had
spare cores and every leaf. Three rules caused that together:

- An edge left a label's holders only when both were silent. A server that refused a search as behind had answered, so it kept its load and stayed behind.
- A server that could not answer passed the search to the other holder, and then to the voters, whose budget is 16 calls each.
- A lookup was hedged once, to the other holder.

## The options

| Option | Verdict |
| --- | --- |
| A third holder | Not built. It costs half as much again for records and history, and four slow servers can still hold all three copies. |
| A larger budget at the voters | Not built. A replica's search calls its whole cell, so it waits for the cell's slowest machine, and the most popular label alone is 4,000 a second. |
| Borrow the record, and keep it while the leaves show it to be current | Not built. Erasures would have to reach the cache, and a sealed log's come with no head. |
| Borrow from the holders | Not built. They are the servers that are slow. |
| Borrow from a replica, and keep the record until the next head | Chosen. A popular label costs about one read for each server and head, and a rare one gains nothing from a longer life. |

A server borrows by passing the search on to itself. So borrowing is one more tier of `rpc.Peers.Scatter`, and is timed, hedged and budgeted as any peer is.
Searches still go to voters as the last tier, since a replica of 0.6.1 lends nothing.

## The argument

**A proof is right.** The server computes the tree itself and has matched its root with the signed head. It finds every version on the record's ladder among its own
leaves, checks the value against the last commitment, and checks that no later version on the ladder has a leaf. The version after the last is always on the ladder, so
an outdated record and a false absence both fail. The VRF proofs are trusted as those of a held record are, which replicas also supply.
A record that does not fit is dropped. It says nothing of the server's files, so the server does not load again.

**P3.** `lease.Decide` is unchanged, and runs on the answering server's own lease. Its one input from the record is whether the label has left at a size, and the record is borrowed
as of exactly that size. The first version trusted the replica's flag there, although a recheck makes no proof from that record. A review found that.

**Erasure.** A holder shows no value once it has the head of its erasure, even at earlier heads. A loan is keyed by the borrower's latest head, and the replica must have reached that head
before it reads. So a search that begins after the borrower has an erasure's head cannot get a loan from before it. `erase` waits for that head at every lookup server.
Loans are dropped at each head, and never reach a disk.

**Withheld values.** A sealed log lends only tombstones and absences, which are never erased. Only searches for a greatest version borrow, and they pass through `read.Path.withhold` unchanged.

## Figures

`keyferry-fleet drill slow --scale 0.0002 --lookups 1000` pauses three of seven lookup servers for two thirds of the time, in a move. All of it ran on four cores of a busy machine.

| Code | Lookups missed | Their p99 |
| --- | ---: | ---: |
| Before, seed 1 | 1,542 of 46,522 | Over the limit |
| The first version, seeds 1 and 2 | 0 of 59,259, and 0 of 47,028 | 42 and 33 ms |
| After "Spill and hedge again only where other servers have time", seed 4 | 0 of 42,695 | 41 ms |
| That edge before nodes of 0.6.1, seed 4 | 66 of 42,597 | 410 ms |

The lookup servers used about a tenth more processor time in the move (0.71 and 0.75 cores against 0.68). Calls to voters rose from 860 to between 5,500 and 10,000.
With 4,000 lookups a second the four cores were saturated, the generator lagged, and the first version missed a tenth. That run says nothing of slow servers.

`TestSlowLookupServerSeeds` afflicts three of eight servers under about 10,500 searches. These are seed 1's figures before the change, when a miss was an error or over a second.

| The three servers | Missed before | Calls to them before | Missed after | Calls to them after |
| --- | ---: | ---: | ---: | ---: |
| Stall | 635 | 9,211 | 0 | About 4,000 |
| Are 4 s late | 153 | 12,411 | 0 | About 800 |
| Both | 2,008 | 7,937 | 0 | About 700 |
| Are dead | 560 | 2,198 | 0 | About 600 |

A stalling server keeps much of its load, since it is quick between its stalls.

The floor for a borrowed search is a held one's, and one round trip and one read at a replica for each label and head. The code also parses the request twice, and looks for the ladder's absent
versions. That was not timed by itself. A held search pays a few more atomic loads where its server is chosen.

## What went wrong on the way

- **A hedge hides a dead server.** Its calls are given up after 10 ms, so its mean wait stayed near 11 ms, and updates went to it for 15 s. A peer now counts as slow for as long as it has answered nothing.
- **One hedge is too few.** Both holders stall together, and the third choice may be the third slow server. So there are up to three.
- **The first rule for spilling fed an overload.** It compared the holders with the quickest of four other servers, and always hedged again. Among servers that are all overloaded, one always looks idle, and it only passes the search on.
  In the overload drill's `lookups` strike the surge got 1,657 answers a second, against 2,290 from an earlier build. With the median of seven it got all 2,424, as a build with no spilling did.
  Each is one run, and the first met a busy disk, so the size of the loss is uncertain.
- **Bulk calls make bad probes.** Nothing hedges them, so each cost a phone's monitoring 10 s.
- **A question to oneself needs a limit too.** With no replica lending, a batch waited for each loan in turn.
- Letting `behind` send a call on for nothing was tried and dropped. Marking the server as late does the same for all later calls.

## Open

- An update, a sync or monitoring that is already at a server when it stalls waits out the stall, since none is hedged. An update that a server takes as it dies is in doubt, as before.
- A prompt `overloaded` from a slow server still stands. It only makes later searches spill.
- Syncs and lone lookups share the places for borrowing, so a crowd of syncs can send lookups back to the slow holders.
- No test on real processes throttles a server so that it stays minutes behind. The drill pauses servers, and only the simulation makes them late for long.
