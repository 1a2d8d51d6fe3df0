# Timing out on lack of progress

A sync of 500 failed on a 5 Mbit/s link. The client gave a batch 5 s in all, and after 500 ms it asked a second replica, whose copy of the reply then shared the link with the first.

Longer limits would make a dead link take as long to notice. So the transport reports each 4 KiB that arrives, and both its time-out and the client's patience count from the last report. A reply that is arriving is not hedged.
A smaller step would let a trickle hold a request for ever. `TestASyncOnASlowLinkIsWaitedForAndSentOnce` gets over a megabyte through a simulated 1 Mbit/s link in one request.

The same test found two mistakes in the first version:

- On a link that always broke half way, each retry's progress renewed the patience, and the sync never ended. Now only a reply that gets further than any before it counts.
- The client stretches its patience to four usual round trips, and a 10 s download counted as one. The next stall took 41 s to notice. A long reply is now timed to its first 4 KiB.

A server still allows 30 s for writing one reply, since slow readers hold its memory. That is 3.7 MB at 1 Mbit/s, several times an ordinary sync.
