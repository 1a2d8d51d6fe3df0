# How the fleet knows a right answer

The fleet must compare every answer with what was written, at 200,000 lookups a second, from up to
a few hundred machines. A table of the truth would have to be shared by all of them, and asking it
would cost as much as the lookup under test.

## The truth is a function of the seed

A label holds its account's number, and a value starts with a serial from which the rest follows.
So any generator can tell, with no memory, whether bytes were ever that account's, and whether a
value of the past is its last one. Updates are sharded by account. Each shard keeps a ledger of its
own writes only, and for those it can also tell whether an answer is late for its head.

What this gives up: a shard cannot see that another shard's label is stale. So, beyond the most
popular accounts, a shard looks up its own, which also lets its memo of VRF checks hit. The final check of every label is always made by the owner, and
the history, sampled by label and not by time, lets a checker see all shards' calls on those labels.

The value could not follow from the version, as we first meant it to. A device does not know
which version it will get until it has won any race, and a label starts again at version 0 in the
new log. For the same reason the ledger orders writes by where they were saved and not by their
serials: the device that began first can save second.

## Staleness is judged by the head, not by the clock

P5 allows a stale read. So the rule is: an answer must show each update that was saved at a head no
later than its own. Only P3 uses real time, and only one process's: the ledger notes the log in
which a label has been seen before a lookup is sent.

## The ledger missed a lost update

A replay of a random trace showed a write gap of 16.5 s on a log that had been sealed. Its history
had an update that "saved" in 13 ms, in the old log, at a version from months before. The value
was empty, and so was that old version. The client took any version with the bytes that it had sent
for its own, so a value that went A, B, A lost its last step and reported success. Commit f1685e0
fixed the client.

The ledger had passed it, since the value at that version really was the one sent. It now also
requires a save to come after every save that had ended before it was sent. The generated load could
never have found this, because it never repeats a value. Traces with few distinct values should stay
among the tests.

The same run showed that the write gap counted time in which nobody was writing. It now runs only
while an update waits.

## What the generator costs

Two shards ran side by side for 30 s at 2,500 lookups a second each, on 20,000 accounts, one with each
transport, and then changed places. The machine was shared and busy (load about 55 on 32 cores).

| Transport | Cores, first run | Second run | For one lookup |
| --- | --- | --- | --- |
| `net/http` | 1.49 | 1.33 | 560 µs |
| fasthttp | 1.31 | 1.22 | 510 µs |

We had expected more than a tenth. We kept fasthttp because a tenth of the budget is 30 cores. In a
profile of a shorter run, verifying was 44% of the generator, and the VRF checks that the memo
missed were 27%. With 40 million accounts the memo will miss far more often, so these figures are a
floor. A cold one-version lookup takes about 420 µs to verify, and one of 16 versions 1,500 µs.

At 6,000 lookups a second on 40,000 accounts, after a warm-up, a generator took 2.3 cores, or 380 µs
a lookup with its updates and syncs. Verifying was 51% of that, the transport 27%, allocation 6% and
growing the stacks of new goroutines 2%, so we did not pool the client's goroutines.

## Connections are bounded

The first transport opened a connection whenever none was free, and dropped one after a 2 s
time-out. So slow answers brought handshakes, just when the servers could least afford them. Now
lookups, updates and batches have separate pools, sized from the rate and opened before the clock
starts. A request that finds none free waits, and that wait is in the figures.

## The bench verifies after the clock stops

Verifying a lookup costs the client several times what serving it costs the server. With the client
in the loop the server would sleep between requests, and be charged for waking. So `bench lookup`
sends bare requests over 16 connections, keeps the replies, and verifies all of them afterwards.
The other benches do have the client in the loop, so their small figures, such as that for
consistency, are upper bounds.

A search visits the frontier from the last distinguished entry on, which depends on how many entries
there are in a monitoring window and not on the log's age. The bench therefore has 16 days of
one-second heads. A drill below scale 1 thins its heads over 18 months instead, so its lookups visit
fewer entries than at full size unless it is given `--heads`.
