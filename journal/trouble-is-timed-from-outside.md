# Trouble is timed from outside the servers

## The problem

With every lookup server paused for 1.5 s in each 1.8, half of all lookups timed out. The status page said "All 22 nodes are ready", with a p99 under 100 ms.
A server starts a request's timer when it reads the request, and a paused server reads nothing. So the time that matters was in no histogram.

The page also gave one count of all requests, up to three times the load, and put a lost spare under the same heading as a total outage.

## Who can time a server

| Option | Sees | Why not alone |
| --- | --- | --- |
| The edges report their waits | Real lookups | Edges are not nodes, so `status` cannot call them, and a deployment may have none. They feed the alerts instead. |
| `status` looks labels up | The real path | A viewer's folder has no token, on purpose. |
| `status` asks for heads | Pauses, sockets, queues, the network and the edge | It runs only while somebody looks, and cannot tell a pause from a bad network. |
| A node times its own sleeps | Pauses, throttling and swapping, at all times | It is blind to the network. |

We built the last two. The probes say what phones meet, and the node's own figures say why. The first cause that fits is named: pausing, overloaded, slow inside, or slow to reach.
A pause comes first because it leaves a backlog, which looks like overload.

Probes leave at random times and do not wait for each other. A loop that waited would send one probe into a pause and fifteen after it, and report the good time.

## A wrong guess: that any probe stands for a lookup

At first a phone's wait was the wait of a plain request for a head. With one server of three paused, the page said that the p99 was 1.0 s and that lookups timed out.
The drill beside it had a p99 of 7 ms, and no miss. An edge hedges lookups, and does not hedge heads.

So there are two kinds of probe. One that stands for a phone is repeated after 25 ms, up to three times. One that times a named server is never repeated.

The figures below are from one run of each, with 19 to 23 processes on four shared cores. `keyferry-fleet drill steady` made 300 lookups and 20 updates a second, and the page was read during the fault.

| Fault | The drill's lookups | The page's wait | The page's trouble |
| --- | --- | --- | --- |
| None, in a move | p99 15 to 17 ms | p99 10 ms | None |
| All paused for 120 ms a second (before the repeats) | p99 123 ms | p99 122 ms | All three are pausing. |
| One of three paused for 1.5 s in 1.8 | p99 15 to 23 ms, no miss | p99 35 ms | lookup-1 is pausing. |
| All paused so | p50 721 ms, 44% missed | p50 715 ms, p99 1.6 s | All three are pausing, and some lookups time out. |
| The edge paused so (before the repeats) | Not through that edge | p99 1.5 s | Phones wait at its URL, and no server is slow. |

## Counting lookups

A lookup in a move may search both logs, and then the seal. It is now counted once, at the server that proves a user's current value or its absence, unless that is a tombstone.
Our first count was 340 for a load of 300, since each of 20 updates searched twice for its own label. Without owners' searches for their own labels, it is 295 to 311, in a move too.
That costs a search one atomic add, and in a move one more look at the value that it has just read.

Each server keeps its counts of 4 to 8 s ago, and sends both with its vitals. Two rounds of calls would have made `status` a second slower, and its count of updates noisier.
`status` took 0.54 s on 22 nodes, of which 0.5 s is the least time for which it probes. The probes have a fixed budget, so a large cluster makes each server's sample smaller and not the command slower.
With 1,000 servers one run probes only a tenth of them. The servers' own stall counts still name every one that pauses.

Collecting from 1,200 replicas in one process and drawing the page took 134 to 139 ms, and 156 ms before.

## The room for load

One lookup server with one core was given three loads. The page's count of lookups was within 1% of the drill's each time.

| Lookups a second | Its core | Projected limit | The drill's p99 |
| --- | --- | --- | --- |
| 2,000 | 24% | 8,200 | 10 ms |
| 4,000 | 31% | 12,900 | 15 ms |
| 16,000 | 76% | 20,800 | 176 ms, and 0.5% missed |

So the projection is too low at a light load, where following the log is much of the work, and too high near the limit. At the last load the page showed no trouble, and a p99 of 11 ms.
The generator shared four cores with the cluster there, and we did not find out whose the wait was. In the first two runs the page showed less room than the table, since other programs kept the machine 70% busy.

## The time left

The estimate divided by the last three seconds' tombstones. After a rest those are only sign-ups, so it gave two hours for 75 s of work.
The leader now gives a pace only when the fence has risen for the last 11 s. In a move that went on after a trial, the first estimate was 85 s, and each later one fell by the time that had passed.

## A disk that fills quickly

A fit over a day takes hours to notice a flood. If five readings in a row each fall, and leave under six hours, they are the forecast. At 8 MiB a second into 125 GiB the page said 3.8 hours within a minute, for a true 4.4.
A long merge or an import can raise this trouble for a while. Its alert waits five minutes.

## A missed backup

A job's exit code reaches no Prometheus, and a file for the node exporter needs setting up. So `backup` tells the nodes, which show the time. They do not store it, since Prometheus remembers across their restarts.

## Edges that refuse by themselves

With 24,000 lookups a second offered on four shared cores, the generator's edge refused over a quarter, while the server was 70% busy and refused none. The page showed no trouble.

`status` cannot ask the edges, since the cluster does not know them and they sit behind a balancer. Probes that waited in an edge's window would need a token, and would add to the load.
But each edge already asks a server for routes every second. It now adds the number of lookups and updates that it has refused as overloaded since it last asked, and the page sums those over the servers.
The edge cannot tell its own refusals from a server's that it passes on, so the page takes off all that the servers have refused. It thus errs low when both refuse, and the servers' own trouble shows then.

With 40,000 a second offered to one server of one core, `status` named the edges in each of six readings under load, at 1% to 35% refused. The server was at most 76% busy, and refused none. We did not compare those counts with the generator's.

## What is left

- The room for load is only a projection. It overstates the room of nodes that are pinned to the same few cores. The trouble "overloaded" is tested only on made-up counts.
- A probe does not wait in an edge's window, so the page's wait leaves out the time for which an edge holds a lookup. An edge's refusals are told only to a server that answers it, and the page does not name the edge.
- Only the page remembers a move through an outage. `status` run afterwards does not.
- Phones without an edge repeat a lookup later than the probes do, so with one slow server they wait longer than the page says.
