# A review of idle connections, edges' names and slow links

A second reader tried to break the back-off of redials, the closing of idle connections, the names of edges, the renewal of HTTP connections, and
[the dropping of hedges](hedges-on-a-slow-link.md). Only the last gave way.

## One trickling server could hold a phone on a fast link

A phone dropped all its other attempts at a batch whenever the leading reply made a step, once that reply had been arriving for 250 ms. That took a slow reply
for a slow link. If the server was the slow part, the phone hedged at a stall, dropped the hedge at the next step before it had sent a byte, and tripled its wait for the next hedge.
With one server sending 4 KiB every 600 ms, and others that needed 0.9 s in all, a reply of 800 KiB took two minutes on a fake clock. Before hedges were dropped, it took as long as the hedge did.

| Option | Verdict |
| --- | --- |
| Never drop a hedge | Not built. A slow link would again carry the reply twice. |
| Drop only replies that have begun | Not built. A healthy reply that began just before the trickle's next step would still be lost. |
| Drop a reply that has been arriving for 250 ms at no more than twice the leader's pace | **Chosen.** Replies that share a link have about the same pace, and one that has not begun takes nothing from it. |

`TestAHedgeGetsPastAServerThatTrickles` failed before the change. The simulated slow link still carries at most 46 steps for a reply of 40, and a sync of 200 contacts
through `tc tbf` at 64 kbit/s still succeeds at the first try. The attempts are now dropped in a fixed order, and not in a map's.

One gap remains, which we found by reading and did not run. If the leading reply stalls without failing after its copy was dropped, the next attempt gets no credit for the lost steps.
It must overtake the stalled reply within the phone's patience, or the call fails as `unavailable`. A call that had made no early hedge always had this limit.

## What held

| Question | What we did, and found |
| --- | --- |
| Can a call race an idle close? | By reading, no. A call is counted before it takes the link's lock, and the sweep looks at the count under that lock. Nothing repeats a call. |
| Is a dead link still noticed? | By reading, yes. Each write stirs the timer after it has counted its requests. |
| Can a remembered refusal pass for "not running"? | No. The only guard that reads `ECONNREFUSED` is the roll call, and it opens a socket of its own. |
| Do writes resume after idle connections have closed? | We left a cluster idle for over 30 s and killed its leader, three times. An update through an edge ended 969, 858 and 883 ms later. After each `up`, `status` called no node down. |
| Do names grow a table, or reach a log? | Only an edge's token has names, 1,024 of 255 bytes at most, and as many for its guests. A name is only ever a key of that cache. |
| Do old and new edges and servers mix? | An update, a lookup and monitoring passed through an edge of 0.6.1 to this code's servers, and the reverse. |
| Are the drills as strict? | One token for all edges is the harder load. The second edge keeps its own token in the old strikes, and the pairs are drawn from the same list as before. |

The new and changed tests of `rpc`, `gateway`, `fetch` and the fleet's `site`, and all of `pipeline`'s, passed ten times under the race detector on four busy cores.
`TestGeneratorsThatStartApartShareTheirEdgesToken` would have failed if the process stalled for half a second between two readings of the clock, so it now has a fake one.

## Costs that we left

- An edge takes a new name when it restarts, and a token that has ever had two names counts each one's memory twice. So after one restart, a deployment's only edge may hold a third of a pool and not half.
- A shared server's instances have clients of their own, which are not told when a node calls. They reach a returned node up to half a second late.
- The simulated tests of names take over two minutes under the race detector on busy cores.

We did not run the overload drill, a change of address or certificate on real nodes, or a cluster across regions.
