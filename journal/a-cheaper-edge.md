# The edge's own cost, and the generator's

## The problem

An edge took 85 to 142 µs for a search, against a floor of 25, and the aim was 0.6 of release 0.6.1's time. The generator took 410 to 470 µs
for a lookup, against a floor of 130.

The figures are from a virtual Intel Emerald Rapids with a load average of 100 to 450, where one program's runs differ by 15%. The log had 200,000 accounts and 3 million heads.
The edge had one core and 300 connections of HTTP/1.1, from a probe that verifies nothing.

## Result

| The edge, µs a search | 0.6.1 | This code | Ratio |
| --- | --- | --- | ---: |
| At its limit, alternately | 205, 181, 168, 317 | 93, 80, 78, 87, 100, 102 | 0.3 to 0.5 |
| At 4,000 a second, side by side | 142, 148, 134, 132 | 142, 126, 128, 121 | 0.93 |

**The first row is mostly one fault of Intel's processors,** which took 40% of 0.6.1's profile there. Without it we estimate 0.8 to 0.9, so on AMD's the aim is
probably missed. The edge is at over three times its floor. **The generator gained nothing that we could measure:** 408 µs for 0.6.1, and 428 to 433 now.

## The SHA instructions after wide code

The SHA instructions exist only in SSE's encoding, and our code mixes them with AVX's. While the registers' upper bits are in use, an Intel processor pays for each change of encoding. A node then took
**19,000 ns in place of 130.** Any wider vector code leaves them so, and by our reading so does the runtime when it preempts a goroutine. That is common on a full core that parses tops, and lasts until something else happens to clear them.
One `VZEROUPPER` before each node or pair mends it, at no cost that we could measure. Servers hash with the same code.

We found it by chance, as one benchmark in three that ran 70 times too slowly. One build without the fix did not show it in its one run at the limit (96 µs), and we do not know why.
`crypto/sha256` was not examined.

## What each change gains

| Change | By itself |
| --- | --- |
| Clear the upper bits | Above. Nothing on a core that is half idle. |
| Read all of a response's paths, and then load their nodes from the tops in a row | About 12% of restoring or expanding, which is 3 µs (`BenchmarkHeldTops`: 30 to 38 µs before, 28 to 32 after) |
| Restore into the gateway's buffer | 6.5 of the 17 kB that a search allocated. Its time was lost in the noise. |
| One allocation for a call's query, tiers, share and attempt | Six allocations fewer. Likewise. |
| Time calls by the cheap clock | Three system calls, about 1% by the profile |
| Renew connections by their real age (earlier) | About 8% |
| One server reads each branch of a top | See below. |

## Branches of tops

At full size a healthy lookup server spent 7.5% of its time in `ReadLevel`, for branches of deep tops. That is about 15 ms a branch. Each of 32 edges asked for every branch, of whichever server had just answered it.
Now edges choose the server by rendezvous hashing of the branch, among those whose frontier has moved in the last 3 s, and a server keeps its last 32 branches. A failure changes the hash.

In the test three edges cause as many reads as one. With 32 in step, the 7.5% should become 0.3%, **which was not measured.** Edges that are over about half a minute apart gain nothing. The bytes sent are unchanged.
We did not make tops shallower, though a node costs the server 1.8 µs and the last level probably saves it less than that. It would lengthen answers, which are at their target.

## What did not pay

| Try | Result |
| --- | --- |
| Huge pages for the tops | The kernel gave them, and nothing changed beyond the noise. |
| Profile-guided compilation of the edge | 152 against 132 µs, in one pair |
| Sixteen nodes in lanes, now with vector transpositions ("Try sixteen nodes in lanes again") | 70 to 90 ns a node at best, against 103 in pairs, and no less on a busy core. Go did not fuse the logic into `VPTERNLOGD`. A shift by a scalar compiles to an SSE move, and with those it took 3,500 ns. |
| Remember the lower nodes of each key's path within a response ("Try remembering a path's lower nodes") | Hashing fell from 12.3% of the generator to 8.1%, but checking paths only from 14.7% to 13.3%. That is too little for a change to the verifier. |

## What is left

At its limit the edge spends 25% on restoring tops, 17% in system calls, 12% in the relay and its calls, 12% in TLS and copies, and the rest in HTTP, admission and scheduling. No function has over 6%.
Half idle, it takes half as long again for the same work. We put that down to cold caches and waking. Reaching the floor would take one loop for each core, which reads, restores and writes in batches, with no goroutine for each request.

With a cold memo, 40% of the generator is VRF proofs, 15% prefix paths and 6% expanding. Proving with the log's secret key and comparing bytes might halve the first, but that is no longer a phone's check.

## A waiting update

**Not done.** We had taken its 16 KiB for a generous estimate. But a lookup server at full size had 20 kB of stack for each goroutine, and an update keeps one while its holder waits for a head.
So a lower charge would only hide real memory. To hold only its bytes, the request must end its goroutine at the call and resume at the answer, through the gateway, the router, `Scatter` and both networks.
The replica holds a goroutine for it too, so the limit would otherwise just move there.
