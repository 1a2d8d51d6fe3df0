# A stranger reads the status page

## The question

Can someone who has not read the code name each fault's cause and remedy from the page alone, and tell a forged key from a published one? The reader was a model that had read only the README, the manual and `--help`, so **every judgement here is model-labelled.**

## The method

A script shuffled five faults and one round with none, and kept the order from the reader. Each round had a fresh cluster of 40a4e062, in a move under load:

    keyferry-fleet drill move --dir D --scale 0.0003 --lookups 150 --updates 10 --monitors 0 --move-rate 60 --calm 3s

The reader saw one screenshot from Chromium, taken about 20 s after the fault, and wrote all the answers down before opening the order.

## The score

| Fault | What the page's first trouble said | Cause and remedy named |
| --- | --- | --- |
| Lookup servers paused for 1.5 s in each 1.8 | All three "are pausing", for 83% of the time. Find what stops the process. | Yes |
| The only mover killed | 148 accounts are frozen, and the fence has stopped. Start it with `keyferry up`. | Yes |
| The cluster stopped | No node answers. Start them, and begin no recovery. The move's panel kept its last state. | Yes |
| None | All nodes are ready. | Yes |
| The leader killed | It is down, another took over from it, and phones are served. Start it. | Yes |
| A lookup server killed | It is down, and the move will come to wait for it. Start it. | Yes |

That is six of six. Two labels were then published. One, chosen at random, got its second key from a device's token, and the other got the same bytes from a row. `history` showed `device` and `publish`, and the reader named the right one.

**The trial is kind.** The reader wrote the script and so knew the six choices. The times in the output of `history` also gave away which round had no fault. Nobody timed the reading, the remedies were not carried out, and no disk was filled.
`history` names the kind of writer on the servers' word. It cannot tell a thief's token from the owner's, and says so.

## What misled

| The page said | Why that misleads | Now |
| --- | --- | --- |
| "Phones are served" and "Lookups and updates go on", beside the registrar in a total outage | It contradicts the two troubles above it. | "Less urgent" beside any worse trouble, and "No lookup or update needs it" |
| "Some of its labels have no ready replica", with every node down | It suggests a partial outage. | It begins, "The whole old log is down." |
| "So restart none", just above "Start old-seq-3" | The two read as opposite orders. | "So stop no other" |
| "All 28 nodes", for 25 processes | It counted each shared lookup server once for each log. | It counts processes. |
| 301 lookups a second and room for 2.5 times more, under a load of 150 on paused servers | Repeats count again, so the chart suggests a surge. The manual says so, but the page does not. | Open |
| The move's "Nothing is needed", with a lookup server dead | The trouble above says that the move will wait for that server. | Open |
