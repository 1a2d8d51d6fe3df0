# A caller blamed a server for its own queue

N34, class 2, seen in a test on a busy machine, whose workload ba146bd then changed. A caller gives up a server that owes it an answer and has been silent for two seconds. It counted a call as owed before the request
had even been queued. While other callers held the queue's lock to copy megabytes into it, the server had heard nothing and so said nothing, and every call on the connection failed.

A request now counts once the writer has taken it. From then on the server hears bytes, and answers with heartbeats.

We first thought of not counting silence while anything is unsent. A caller that never stops sending would then never notice a dead server.

`TestACallerDoesNotBlameTheServerForItsOwnQueue` shows it, and `TestLongRequestsArriveWholeAmongShortOnes` brings back the workload that was dropped. A call makes one atomic operation fewer.
