# Regions

## The problem

Nothing knew of regions. In a trial with three of them 70 ms apart, on release 0.5.0, 20% of lookups crossed one at rest and 78% in a move.
Each moved label sent 6 kB between them. The causes were all choices by index or by hash. With two lookup servers in a region,
40% of labels had no holder there. Phones started at a random server, and feeds and movers chose their sources by position in a list.

## The design

**A region is a name on each node.** Inferring regions from round trips was considered and not built. Placement must be a pure function of
the layout, since every server and edge computes it alone, and `init` must judge a region's loss before any node runs.

**Placement runs once for each region.** It is the same rendezvous hash, so a cluster with no regions keeps its shares, and a change in one
region moves nothing in another. Each region has two copies. One would halve the values on disk, but every hedge and every restart would then cross.

**Home is a filter before the choice by speed** (`peer.Table.Nearest`), which nodes, edges and phones share. The choice by speed alone would find
home too, but it probes each slower peer once in 64 calls, far above the target of 0.1%. The filter gives distant peers no call
while one at home is well. Tiers still come first, so a distant lookup server is asked before a voter at home, which protects the heads.

**Epochs ride on Raft.** A region's sequencer already has every write, so its voters and lookup servers pull from that one. No relay was needed.

**The app names the phone's region.** A phone that has just woken has no timings, and racing the regions would cost a handshake in each. Keeping the
quickest address in the phone's state would need no help from the app, but it changes a stored format, and was not built.

**One function says what a log would lack** without some nodes (`layout.Log.Shortages`). `init` gives it a region, and `status` the nodes
that are not ready together with those to be restarted.

## Why it is safe

No vote, lease or check reads a region. It only reorders peers that could already be asked, so `lease.Decide` and P3 are untouched. The
regions in `public.json` and `addresses.json` add no URL, so they send no token anywhere new. Anonymous comparisons ignore the region, or a log
could show each region a fork of its own. Release 0.5.0 would ignore the field and place records differently, so a cluster with regions uses
the second format of manifest, which that release refuses.

## What failed

- With all of a region's servers silent, an edge's lookup and its one hedge both went to silent holders, and waited 2 s. The simulator showed this only at a low
  rate, where no earlier call had marked them slow. A hedge at home is now hedged abroad after 100 ms.
- The drill's first report blamed the other regions for 376 missed lookups. It had counted the probes that are tied to the servers which are cut off. Those are now judged but not timed.
  That run also had 63 calls fail on a closed connection, which was not explained.

## Figures

`keyferry-fleet drill regions`, with 40,000 accounts and 200 lookups a second in each region. Its 31 nodes shared four cores of a crowded machine,
and the generator's own lag was 9 and 20 ms at p99. Both runs are from before movers kept to their own region's cells.

| | Target | Seed 101 | Seed 102 |
| --- | --- | --- | --- |
| Violations | 0 | 0 | 0 |
| Lookups that took a round trip or more, at rest | 0.1% | 0.21% | 0.36% |
| Searches sent abroad, at rest | | 1.2% | 1.8% |
| In the move, one round trip or more | Only the unleased band and absent labels | with probes | 10.7% |
| In the move, two or more | None | with probes | 7.0% |
| Update p99, at rest and in the move | 3 s | 2.0 and 3.5 | 2.0 and 3.4 |
| Longest gap in writes | 5 s | 2.0 | 2.7 |
| Other regions' lookups missed | 0 | with probes | 38 of 22,687 |
| Bytes between regions for each label | 2,500 | 4,707 | 4,976 |

## Open

- Most lookups that cross in a move take two round trips: one to the leader, and one in which it confirms its office.
- The misses at the loss of a region have since been [traced](distance.md).
- Searches sent abroad at rest are probably hedges, on a machine that often stalls for over 10 ms. That was not checked.
- A third run, seed 4711, met a load average of 300 and was interrupted after its first region's loss. Its check found no violation, and its waits mean nothing.
  So what movers gain by keeping to their own region has not been measured.
