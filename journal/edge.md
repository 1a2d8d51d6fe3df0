# The edge is part of the product

## The problem

Every figure for a whole cluster was measured through edge servers that existed only in the fleet. They read each log's
placement key from `secrets/`, and the layout from the operator's folder. A user who followed the manual got unrouted
HTTPS: a second hop for most lookups, a handshake and a token's signature on the lookup servers, three times the bytes, and no HTTP/2.

## How an edge finds its cluster

| Option | For | Against |
| --- | --- | --- |
| A role in the layout, with a bundle | No new call. `status` would list it. | Each added edge needs `secrets/` and a revision on every node. Edges are the tier that is scaled most often. |
| Learn each label's holder from replies | The edge is told no salt. | At full size 11% to 40% of lookups meet a label for the first time, and would take a second hop. The edge would hold a table of users' labels. Not built. |
| **A token, and a call for routes** | Needs only the operator's token key. Copies of one folder run any number of edges. | The edge is told the placement salt. `status` does not know of edges. The token must be renewed. |

Anything that routes can tell a label's partition, so the salt gives an edge little that it would not have anyway. It signs and proves
nothing, and the edge keeps it in memory only.

## Whose token

Passing every phone's token on is the simplest, but a token that a server has not seen doubles the cost of a lookup there (see the table below).
Using the edge's token for everything would charge one phone's costly monitoring to all, and would need a token that can write any label.
So the edge's token stands in only for a lone search for a greatest version. [The relay's notes](../internal/relay/README.md) have the argument, and that for what the edge keeps.

## Keeping the seal

After a seal, each crossing phone's lookup needs the search for the seal from its own last head, which costs a server four fifths of a real search.

| Option | Hit rate with real phones | Memory |
| --- | --- | --- |
| Store answers by the phone's head (calculated, not built) | Each edge must miss once for each of a day's 86,400 heads, and does so just after the seal, when the servers are busiest. A drill's 2,000 heads would hide that. | About 600 MB |
| **Fetch what the prover reads, and run the prover** | Every head of the last day and a half, from the first request on | 5.0 MB fetched, 14 MB held |

A proof takes 9.7 µs at the edge (`go test ./internal/model/seal -bench .`). Since every head of the day hits, the fleet's hit rate is that of
real phones however few heads its phones hold, and its phones needed no change. A sleeper's head is older, and goes to a server.

## HTTP/2

The gateway is built on fasthttp, which has no HTTP/2. A second gateway on net/http would have been a second copy of admission. So a connection that
chooses HTTP/2 is lent to net/http, and each stream is dressed as a fasthttp request. A stream counts as a connection, so one bound covers both.
The nodes do not offer it, since it costs more. Cleartext is off by default, and its gain was not measured.

## What it costs

Two runs of `keyferry-fleet bench edge`, on three cores of a busy machine:

| One lookup | Edge, µs | Servers, µs | Wait alone, p50 and p99, ms |
| --- | ---: | ---: | ---: |
| A bare reply of the same length | | 30–31 | 0.07–0.10; 0.4–0.5 |
| Straight to the lookup server | | 94–101 | 0.21–0.24; 0.7–1.3 |
| Through the edge, HTTP/1.1 | 108–113 | 46–53 | 0.51; 1.9 |
| Through the edge, HTTP/2 | 176–178 | 62–69 | 0.77–1.11; 2.3 |
| Straight, with a new token | | 204–206 | 0.28–0.32; 0.8–1.2 |
| Through the edge, with a new token | 218–228 | 52–63 | 0.63–0.91; 2.4–4.0 |

The edge's floor is a bare reply to the phone and a share of a packet to the server, or about 40 µs, and two bare round trips. It is at 2.8 times that.
It has not been tuned. In a profile of the fleet's edge, half the time went on putting the tops back, and a quarter on growing new goroutines' stacks. Each hedged call starts a goroutine for its timer.

## In the fleet

The fleet's own router is gone, and its load goes through package `edge`. Running the edge as a process beside each generator would have given its cost directly, but would add about 100 µs and
a hop to each lookup on the machines that time them. So the edge runs inside the generator, and a CPU profile with labels tells its share.

| `drill steady` at 2,000 lookups a second, alternately | Private router | Package `edge` |
| --- | ---: | ---: |
| Generator, µs a lookup | 590, 648 | 618, 654 |
| Of that, the edge with its pipelines | | 144, 183 |
| Servers' cores | 0.81, 0.81 | 0.75, 0.85 |

Other work shared those cores, and the generator's own lag was 13 to 68 ms at p99, so these runs say nothing about waits.

The faults drill runs two edges as processes, and a third of its rival devices use them throughout. `kill-edge` and `pause-edge` send the drill's whole rate of lookups
through them again while one is struck. In one run, at 200 a second, none of 4,800 was missed.

Making devices still routes by itself, since it asks nodes for past heads, which no edge can.

## What went wrong

- **The first relay sent an update to up to five servers.** `rpc.Peers.Scatter` repeats a call for free when a preferred node fails promptly. That is right
  between a lookup server and its voters. But a server that dies with an update in hand also fails promptly. The same rule turned 10,000 lookups into 33,147 calls when
  every server said `unavailable`. At the edge every attempt now counts. The relay's first tests found both.
- A phone can name a head that does not exist, and each server then waits and says `behind`. Between nodes that marks the server as failed. Such requests have a class of their own, and blame nobody.
- A pipeline did not carry `Keyferry-Outcome`, so a feeder that trusts the header would have lost it behind an edge. A pipeline now carries it when asked.
- A pipeline repeats a refused request with no token over HTTP. For an edge that would open a connection for each anonymous comparison just when a server is full, so the edge does not.
- Expanding an answer and compressing it again would have dropped the attached search, which exists only in the short form. `kt.RestoreTops` gives the bytes that the server would have sent to a phone.
- The image's build admits only listed folders, and the new top-level package was not among them. No test builds the image.
