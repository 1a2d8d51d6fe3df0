# A lookup server that is full, or nearly so

## The problem

Two faults of 0.3.0 had memory in common. A server whose log outgrew its budget stopped. All of a log's servers hold the same
tree, so they stopped within seconds of each other, and phones know no other address. And a server that was only nearly full, as each
was after a full-size seal, collected garbage eight times a second and missed 30% of its lookups.

## Where the collector's room went

We had reserved 1.15 GB beside the budget, for requests and garbage, and the heap still sat 30 MB under its goal. Our first guess was that
the store's own count of its bytes was too low, through rounding to pages and the maps' overhead. The larger cause is in Go's pacer, which
keeps the heap's goal 3% below the memory limit. At 30 GB that is 900 MB, and no small run could show it: at 1 GB it is 30 MB.

| Option | Verdict |
| --- | --- |
| Map the large arrays outside the heap | Not built. Readers keep using a leaf or a record after they let go of its lock, so each would need a copy or a count. The arrays are replaced piecemeal all through a move, so we would also have written an allocator. |
| Subtract the 3% from the budget | Not built. It gives up 900 MB that is never used, on machines where the log only just fits, and it still trusts every estimate. |
| **After each collection, set the limit so that the goal is some room above what is alive** | Chosen (`internal/node/collector.go`). The room is an eighth of the memory, at most 768 MB, and comes off the store's budget. |

The limit now rises past the node's memory if an estimate is wrong, so such a node uses more than it was given, where it used to stall. We prefer
that, since the budgets bound what is alive, and a stalled server never recovers. Every role gets the same rule.

To see it at full size, we gave a process the limits of a 30 GiB server, filled its heap with arrays that hold no pointers, and made 2.5 GB of garbage
in about ten seconds. Each figure is from one run on a busy machine.

| Alive | 0.3.0's limit: collections | Processor, s | Now: collections | Processor, s |
| ---: | ---: | ---: | ---: | ---: |
| 14.4 GiB | 0 | 0.3 | 0 | 0.3 |
| 28.8 GiB | 850 | 109 | 4 | 1.1 |

A small copy of that is a test. Two real lookup servers of a log of 200,000 accounts, side by side under 6,000 lookups a second, took 103 µs a search at 98% of the
budget and 97 µs at 49%. The machine was too busy for their waits to mean anything.

The first full-size start showed the opposite fault. A server that held 20 GB let garbage fill its heap to 29, and left under 3 GB to cache
[the files that monitoring reads](past-on-lookup-servers.md). So a lookup server's room now also has a ceiling, of three times the floor (42b8baf). That freed 7 GB.

To pay for the room, we cut a lookup server's memory for requests from 768 to 512 MB, without measuring the effect. In [the full-size wave](the-whole-story.md) two thirds
of the missed lookups were refused for lack of that memory, so the cut may have made them more.

## What a full server does

| Option | Verdict |
| --- | --- |
| Stop following, and pass raw requests to a replica | Not built. The replica would have to be told what each token allows, by a new call, and a batch needs a head to be pinned at. |
| Drop the records first, and keep the tree | Not built. A server with no records answers no search, so the tree would serve nothing but tops. |
| **Drop all but the log tree, and go on following the heads** | Chosen. Such a *hollow* store holds no label, so the router passes each query on as it does for another server's share. Leases, tokens and batches need no new code. |

A hollow server does not fill again until it is restarted, because a log never shrinks. At full size the voters cannot carry the lookups, so
this is a last resort that keeps updates and some lookups alive. The move's forecast and its pause are what should prevent it.

One thing was not as we expected. A hollow server that was given part of a batch refused each query in a reply that itself succeeded, so
its peers would never have learned to go elsewhere. A server that holds none of a delegated batch now refuses the whole call.
