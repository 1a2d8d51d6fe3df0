# A thousand servers of one core

## The problem

Beyond 16 lookup servers, each pulled the feed from every replica of a cell, so a large fleet needed follower cells. Each also asked every other for its share.
And at 101 nodes, a leader's death in a move had caused lasting misses. All figures here are from one crowded machine, and single runs unless a range is given.
Nothing ran on a thousand machines. [Sharing connections](shared-connections.md) has its own entry.

## The misses after a leader's death

On four cores, 101 nodes of 0.6.1 used 2.8 cores in a move, and 3.3 after the kill, with 900 dials a second. At 300 lookups a second that run missed none. At 600 it missed nearly all,
from before the kill. So those misses were four cores running out, and the kill only added the last tenth. At 600 the present code used 2.4 cores and then 2.6, and missed none. Nor did the code that only closed idle connections, at 2.5 and 3.0.

That says little about a thousand machines, so one program ran 1,000 of the real `lease.Keeper`, each with its own connections, against three sequencers of one core.
Each renewed once a second, as in a move, and 5,000 lookups a second needed the leader's word. We then killed the leader.

| Build, each with the rows above | Leader's and followers' load before, % of a core | Longest time without a lease |
| --- | --- | ---: |
| Shared connections | 60, 18 | **No leader within the run's 11 s.** An earlier and simpler generator saw 8 s. |
| Calls that await the election share one poll | 56, 17 | 2.7 s |
| Renewals back off, and the leader rests 1 ms between reads | 41, 7 | 2.2 s |
| Every server is connected to every sequencer beforehand | 44, 8 | **0.8 s** |

- **The poll.** A sequencer holds a call for up to 350 ms in an election, and each such call took Raft's lock a hundred times a second. Thousands of them kept Raft's own tasks waiting past its time-outs. That is the lasting failure.
- **The back-off** is the time by which an answer is overdue, up to 0.5 ms for each of the log's servers. So all servers together send 2,000 renewals a second, whatever the lookups' rate. A lookup no longer waits for its renewal to be sent before it asks the voters.
  We did not separate it from the rest between reads, which raises a busy leader's median answer from 1.1 ms to 2.8.
- **The connections** cost each follower as much memory as the leader, about 80 kB for each server with the collector's room.

None of this changes what a lease or a read index means. A lookup still uses only a renewal that was sent after it arrived, since it joins the next round and never the present one. A later renewal or read only costs time.

**A fourth cause showed at 300 nodes,** where three replicas of each log had a socket for nearly every lookup server. A server with no leader asks each cell whether it gets a lease, twice a second.
It asked the holder of its first partition, which for a lookup server is always 0. So a thousand servers would have shaken hands with all three voters of one partition, and every head needs two of them. They now spread as their questions for the fence do. Only the simulation has run that change.

**The leader's work is linear, and has a ceiling.** Acknowledging the horizon takes a map's entry for each renewal, and counting it one pass over the lessees.
A renewal costs the leader about 70 µs, mostly in sockets, so one core answers perhaps 12,000 a second. Lookups of absent labels below the fence each need one, and servers that are spread so thinly share none.
Relaying them through the feed's tree would lift that. It would put lookup servers on the fence's path, so we left it.

## The feed

| Option | Why not |
| --- | --- |
| Follower cells, as before | Each holds a whole copy of the log, only to pass a few epochs on. |
| A parent passes on what its store pulls, as a replica does | A parent has only its own labels' writes. And one that is slow or loading would hold up all below it. |
| Trees among the holders of each partition | Shares overlap at random, so a server would have dozens of parents. |
| **A window that is filled on demand, apart from the store** | Chosen. One server in eight pulls all the writes, and sends eight feeds. |

[The lookup server's notes](../internal/lookup/README.md#many-servers) have the rules. The hard part was a stalled log: everybody's source then has nothing, and a thousand servers would go round the cells.
So a parent says when it is cut off, and its children otherwise wait twelve periods. In the simulation of 82 servers, only the first eight went to a cell in a stall of 8 s, and a parent's death or pause delayed a head by 0.15 s at most.
A parent is trusted no more than any source: each child computes the root, and compares it with a signed head. The window checks only that it is one chain, so that a retracted epoch does not stay in it.

We did not measure a parent in a full-size move. At 33,000 labels a second it would take in about 10 MB a second, and send 25 (calculated).

## Neighbours

A server asks 48 others what they serve. The shares are random eighths, so fewer would leave many partitions with no known holder. Shares in eight fixed groups would need only 16, but would move every server's data.
The price comes when a large region more than doubles at once: for some partitions a server then knows no holder that has loaded, and the replicas answer.
Working out the shares of 900 servers took 0.8 s, in every request that met a new layout. It now takes 0.24 s, once, with the same result.

## At rest

Two logs with 16 partitions rested for 35 s after an import. The figures are means over each role, from before the last change above.

| | 33 nodes | 300 nodes, two runs | Ratio |
| --- | ---: | ---: | ---: |
| A lookup server: ms a second; MiB; sockets | 8.9; 27.5; 11 | 7.8–8.5; 39; 19 | 1.0; 1.4 |
| A replica | 5.6; 27.7; 25 | 5.9–6.1; 55–56; 44–56 | 1.1; 2.0 |
| A sequencer | 12.1; 39.3; 43 | 19; 95–97; 310 | 1.6; **2.5** |

A sequencer misses the target of twice the memory, since it holds a connection from every server. The memory is resident and not live, so it includes the start's peak.

## What is left

- A cold start is still noisy. Each server polls its neighbours four times a second until they have loaded. Starting 300 nodes in steps of 20 made 66,000 dials, and 380,000 more that were refused.
  With 128 partitions and all at once, at the lowest priority on a full machine, no lookup server had loaded after 200 s, and we stopped it.
- A starting replica or witness compares erasures with every other, and a loading lookup server asks every replica. Both grow with the replicas.
- A mover asks every lookup server three questions in each period. That is 5,400 calls a second for 900 shared servers.
- In an audited log, all lookup servers ask the holders of partition 0 for the auditor's heads.
- Under load a replica gets a connection from each lookup server that passes it an update.
