# A sync that yields

In JavaScript, lookups beside a sync of 1,500 labels were refused by a healthy log. Go cannot preempt a goroutine in WebAssembly, so a batch of 500 held the thread
while the lookups' patience ran out. The package already gave them 3 s, which a busy machine outlasted.

The client now calls `Options.Yield` before it checks each answer. It holds no lock there, and on other systems other calls already run at that point, so no new order of events arises, and no check changes.
The package awaits a new task once it has had the thread for 5 ms.

| Node, a round trip of 50 ms, a crowded machine, one run each | Lookups refused | Longest hold of the thread |
| --- | --- | --- |
| Before | 3 of 10 | 5,108 ms |
| After | 0 of 251 | 217 ms |

In Chromium a sync of 500 took 2.2 s, and its longest hold was 171 ms. We take the remaining hold to be the planning, committing or saving of a batch, but did not profile it. The tarball is 1,954,426 bytes, about 3 kB more.

We set these aside without measuring them. Smaller batches would add round trips, and still hold a slow phone for long. A worker cannot be handed the app's own `fetch`, tokens and storage.
A timer in place of a message would be throttled in a hidden tab. With the thread given back, there was no need to excuse a server for the time that it was held.

The test counts the event loop's turns while answers are verified, and times nothing. The earlier package gets none.
