# A sleeper asks the new log once

## The problem

A phone that returned after a move made six requests: the seal and the closing of the old log, two of the new log, and an anonymous one of each. The aim was one
request of each log besides the anonymous ones, at 0.45 of the servers' time in 0.5.0. **We reached that for the new log's requests only, and missed the time.**

## The new log

Its first request begins three ownerships: the phone's own label, the `final` record and the `successor` record. The second monitored them, and had to name the entries that added the copy and the record.

| Option | Outcome |
| --- | --- |
| A descent from entry 0 | Not built. It does not tell which entry added the copy, and the tombstone's promise is about that entry. |
| The server attaches the second request's answers | Not built. It is a new kind of reply, which every batch, pipeline and edge would have to carry. |
| **The phone sends the second request's questions with the first, and leaves the position blank** | Each answer is the draft's, byte for byte. A server of 0.5.0 refuses only those items. |

The phone guesses which labels have a version. It checks the answer with the owner that the batch's earlier answers have left, exactly as it would have in the next round. It does so only if that owner has the start and the
greatest version that it guessed. Otherwise, or after a refusal, the duty stays and the next round sees to it. So no check has changed. A test compares the two answers for every position and start.

At first we also ignored such an answer if its proof failed. A log that had swapped a copy then still got the proven alarm for a late copy, before the unproven one for the failing proof. But a round with a damaged
answer then changed the state, which `TestFailedCheckChangesNothing` forbids. We kept that rule, since a log can always spoil some proof of a round.

## The log tree's cache

The largest single function in a lookup server's profile was the cache of the log tree's heads, with 6.8% by itself and 12% with its misses. A sleeper reads several hundred heads, and each was behind a pointer in a random slot.
Slots now hold their values under a sequence lock, and the heads that prove one entry lie side by side. The table has twice as many slots for heads, in about the same memory. It then took 2.4% by itself and 5.5% in all.

`BenchmarkOldHeads`, which is the proof from a sleeper's head to the final one, went from 143 and 106 µs to 104 and 87. Over half of the rest is system calls, for some fifty small reads of the file.
The heads of one ancestor lie at distances that double, so those reads also touch many pages. Only another layout of that file would mend it.

## What it saved

The same 5,000 sleepers returned three times to one lookup server, through the edge, with 80,000 accounts and all 47.3 million heads in memory. We left out those who had missed over 100 versions, since a few of them
decided the mean. The edge fetched landmarks ten times sooner than it does, so the third return stands for a long wave, but its tokens were cached. Each cell has two runs, made alternately on three cores of a crowded machine.

| For one sleeper | Requests | kB from the servers, third return | Servers' ms, first return | Third return |
| --- | ---: | ---: | ---: | ---: |
| Servers of 0.5.0 | 6 | 66, 67 | 3.1, 3.6 | 1.47, 2.07 |
| Just after descents | 6 | 51, 51 | 4.3, 4.0 | 2.13, 1.96 |
| With both changes here | 5 | 48, 49 | 3.8, 3.6 | 1.26, 1.69 |

The last row also has half an hour of other work on the servers. So a sleeper costs about 0.84 of what it did, and more than it did while a server is cold. Paths are much shorter here than at full size, and no history was on disk or gathered.

## What is left

Reading paths is now 45% of the time, and 27 of those points are the earlier trees, which hash a page where 0.5.0 copied from memory. No other part has over 10%.

- **The old log is still asked twice.** The seal is a lookup, so it does not queue behind closings, and its answer gives every phone the same head. Only that makes the successor's closing the same for all, so that an edge can keep it.
  One request would give up both, or need the server to rewrite its questions.
- **The anonymous heads** are a quarter of the bytes and 2% of the time. An edge must not replay them.
- **Levels that the edge holds** are still computed for each landmark, and then left out of the answer.
