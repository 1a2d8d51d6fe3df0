# When every lookup server loads at once

All six lookup servers of [a full-size old log](on-128-cores.md) were restarted together, 85% of the way through a move, under 110,000
searches a second. On a fresh, idle cluster they had loaded in 50 to 75 s. Now none had after three minutes, and 70% of
all lookups were missed meanwhile.

## Two wrong guesses

The first was that a loading server passes its requests on, and that the flood starves the replicas that it copies from.
But it passes none on. One had refused 7.8 million, and the two voters that we profiled were 14% and 42% busy, with no
search in either profile.

The second was that refusing starved the loader. A server that is not ready closes a pipeline 100 ms after a refusal, so
that a balancer can lead the edge elsewhere, and the edge dials again after 50 ms. That is where the edges' `EOF`s came
from. Handshakes, tokens and refusals took most of the process's 2.7 cores, and loading took 0.24. But the machine had
eight, and with the load stopped for 70 s the servers still did not finish.

## The cause

A voter's files are mapped for random reads. A scan of labels read ahead, but a scan of leaves did not, so it waited for
the disk once for each page that was not cached. Such a wait holds a processor and shows in no profile, and these voters
had one. They had 18 GB of files and 4 GB of memory, and earlier in the move took about 900 such faults a second.
A lone server never met this, because it copies from its peers.

Three things made it worse:

- A call had 2 s, and was then made again while the donor still worked on the first.
- Five failures of one call threw the whole copy away, and a busy donor's refusal counted. One server logged that.
- The move went on, using the same disks and making epochs that the servers would have to apply.

## The rules now

- A scan of leaves first asks for its share of each section of each file. Keys are uniform, so that takes arithmetic
  and no walk. Linux cuts such advice short at the disk's readahead, so it is given 128 KiB at a time.
- A call to a donor lasts while the donor is heard from, up to a minute. A busy donor is waited for. Replicas that copy
  from each other make the same calls.
- The move crawls while no lookup server of the old log is ready. It does not stop, so it ends even if they never return.
- A server with nothing to answer from shakes ten hands a second, and closes the other connections at once. We did not
  tie that to readiness, since a server that has lost its lease, or is about to stop, still has answers to give.

The copy did not get a higher class. It already goes before the move's writes, and it lacked the disk, not turns.

## Measured

Three lookup servers were restarted together under 12,000 lookups a second, at a fiftieth of full size, with no move.
Each copied from one voter with `cores = 1`, not pinned. For the cold runs the voters' files were first paged out.
The machine was shared and busy, and its disk is several times as quick as the cluster's. There were two runs of each.

| Voters' files | Before | After |
| --- | ---: | ---: |
| Cached: until all three serve | 3.8 and 4.4 s | 4.3 and 4.3 s |
| Not cached: until all three serve | 14.5 and 15.0 s | 6.0 and 5.9 s |
| Not cached: the voters' waits for the disk | 377,000 | 20,000 and 22,000 |

So the load alone stopped nothing, and turning connections away made no difference that we could measure at this size.

`TestScansOfAFileThatIsNotCachedReadAhead` keeps the cause. Its scans took 2,370 faults and 280 to 380 ms before, and
now take 149 and about 30 ms. Asking for the index of labels too brought the faults to 91 and saved no time that we
could see, so we left that out.

## What is left

A donor that dies still costs a loader its whole copy, though another cell has the same leaves. And lookups of that log
are still missed until a server has loaded. Loading servers could pass a few on, but 27 voters of one core could answer
only a small part.
