# The reader answers, and packets are fuller

## The problem

Over half of a piped search was not its proof. A connection's reader woke a worker for each search, and the last of those woke a writer. Most of that cost belongs to the packet, and between the test machines
a packet also costs about 180 µs in each end's tunnel. With 30 edges and 11 servers, a connection carries 775 searches a second, which was three to a packet.

All figures are from four cores of a machine whose load was 40 to 130, so trust only the ratios, and those roughly. Two lookup servers of 200,000 accounts, 60% moved, ran the two builds. A probe sent each the packets of 32 edges in turn.

## The reader answers

| Server's µs a search at 10,000 a second, three runs | Workers | The reader |
| --- | ---: | ---: |
| 3 in a packet | 168, 174, 165 | 152, 148, 135 |
| 5 in a packet | 153, 162, 155 | 121, 120, 139 |

A reader that does the work could put its whole connection behind one search. Three rules prevent that.

- **A search that is about to wait** asks its context for `Done`, which hands the reader to another goroutine. The rest of its packet is then answered at once. Before, it waited 1 ms for that search.
- **A page fault gives no warning.** One timer for the whole process looks every 3 ms, and hands over the reader of any step that has lasted 1 ms. A timer for each search would wake a thread for each packet.
  A fault still holds one of the runtime's processors, as it did before. The tests stall a goroutine. We did not measure this with uncached files.
- **A reader that has not waited for the network in 1 ms** gives its searches to workers. So one connection can still use every core.

We first left the reader's own write unwatched. A caller that did not read then stopped the reader at the kernel's buffer, and an existing test waited for ever to see the limit on unsent answers reached.

Admission is unchanged: the reader answers only what the gate lets start. **We expected a full gate to make a search dearer, and planned to queue whole packets.** With two cores, a search took 81 and 90 µs at 16,000 a second,
and 87 and 82 at 22,000, where the queue was about 100 ms long. With no idle thread there is nobody to wake, so we did not build that. For the same reason the reader hardly raises the ceiling: workers took 90 and 87 µs there.

## Fuller packets

An edge spaces its packets by three of its quickest round trips, up to 6 ms. It was two, up to 4. By calculation a server then gets 5,000 packets a second in place of 7,500, and sends as many, which is 0.9 core at 180 µs.
The table's second row is what the process saves. The price is 1 ms more at the mean and 2 at most. Going on to 8 ms would save half as much for the same price. None of this was measured across machines.

**We did not send both searches of a mid-move lookup to one server.** Both logs already share a connection, and a busy connection's packets go by the clock, so it would save none. The logs place labels by different salts, and among 11 servers only 35% of labels have a common holder.

## Smaller changes

| Change | Gain by itself |
| --- | --- |
| A hedge has a timer, and no goroutine until it is due | Lost in the noise. The edge took 140 and 167 µs a lookup against 170, 130 and 190, and over HTTP/2 193 and 223 against 220, 210 and 253. |
| The record of the final head, and the seal's absence, are proved once for each head and list of tops | One proof in place of two for a crossing lookup after the seal. Not timed alone. |
| All edges prefer one holder for a run of neighbouring labels, unless they have just seen the label | Each server caches half as many records, by calculation. Not timed. |
| The router's request is used again | Allocating it was 1.9% of a profile. Not timed. |

## What did not pay

**Raw system calls** for the gateway's sockets and the uptime keep the runtime's monitor thread asleep. The code is in the history, just before "Go back to the library's system calls".

| Server's µs, three runs | The library's calls | Raw calls |
| --- | ---: | ---: |
| HTTPS, 3,000 a second | 333, 337, 304 | 301, 292, 297 |
| Piped, 3,000 a second | 252, 242, 261 | 224, 176, 214 |
| Piped, 15,000 a second | 111, 103, 107 | 108, 102, 82 |

That is about a tenth of a core for the whole process, and mostly when cores are idle. The monitor is also what polls the network when the only running thread waits for a page. So we took it out.

## Against 0.5.0

`drill steady` on 20,000 accounts, with each release's own generator. These are all servers' time above idle, at 2,000 lookups a second, or 1,000 over HTTPS. The runs were minutes apart, and the new store is part of the difference.

| | 0.5.0, one run | Now, one or two runs | Ratio | Target |
| --- | ---: | ---: | ---: | ---: |
| Piped, half moved, µs | 491 | 340, 373 | 0.73 | 0.6 |
| Piped, after the seal, µs | 421 | 261, 243 | 0.60 | 0.5 |
| HTTPS, µs | 800 | 419 | 0.52 | 0.6 |
| A sync after the move, ms | 191 | 88, 78 | 0.43 | 0.3 |

We changed almost nothing on the path of plain HTTPS, so that ratio is doubtful until an idle machine repeats it.

## What is left

- **A piped search is now half proof.** The socket and TLS take 14 to 18%, scheduling 7 to 10%, the check of the lease with its read of the record 5%, and routing and admission about 8%.
- **Plain HTTPS has a flat profile:** 43% proof, 19% socket and TLS, 9% scheduling and about 10% fasthttp. The edge's is flat too, and restoring the tops is its largest part of our own.
- **Bytes did not change.** A sync of 500 was 1.1 MB here, and [cannot be under 1 MB at full size](short-form.md#a-sync). What is left of a lookup lies below the deepest tops. Only remembering other phones' answers would shorten it, and that shows who was looked up.
