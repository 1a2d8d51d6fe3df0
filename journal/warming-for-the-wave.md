# Warming for the wave

## The problem

[At full size](0-6-1-at-full-size.md), 0.6.1's last sleeper had the final head after 19 s, and almost none closed for 35. The wave then took 423 s on 18 cores, while over 80 stood idle.
A later run of db49770d on `256.toml`, which gives each log its own lookup servers, closed about 17,000 a second after a slow start. Of its 32 generators, 27 had closed all their sleepers within 90 to 215 s, most in about 115, and the others were starved by their hosts. Its profiles are our evidence. **None of the changes below has run at full size.**

## Where the time went

| Question | Answer | Evidence |
| --- | --- | --- |
| Why did nobody close at first? | Each generator proves all its sleepers' heads before it closes any. That was 19 of the 35 s, and 14 s in the later run. | The drill's code |
| Why were the proofs slow? | Each made some fifty reads of the log tree's file, on the goroutine that reads the pipeline. | One old server spent 24% of its time on the log tree, and 13% in `pread`. Searches waited 62 ms at its gate, with 2.7 of 8 cores busy. The generators' own share is not known. |
| Why were the first closings slow? | History came from the disk a page at a time. | That server closed 500 a second from 15 to 30 s, and 660 at 75 s, where another closed 1,130. The old log's servers read 400 to 490 MB a second, with 22,000 to 35,000 major faults. |
| Why did cores stand idle? | Bulk work had six turns on eight cores, and a turn waited for the disk. | At 75 s its turns lasted 63 s in 15, while the whole process used 54. On 0.6.1's shared servers, 5,400 sleepers a second in 96 turns would be 18 ms each, for 3.4 ms of work. They read 65 pages each, at the disks' limit. |

## What we chose

**A lookup server reads its history into memory when the log is sealed.** It reads in stretches of 2 MB: leaves and tables first and then tiles, and the partitions for which it is asked first before the others.
By calculation that is 4 GB on each of 14 servers, which is a million single reads, or 50 s at the disks' limit. It overlaps the proofs of the final head, which need no history.
It reads at most half of the memory that the machine has available, which was 14.8 GB on those servers.

`BenchmarkWave` reads what 20,000 sleepers need of two partitions of full size, from a cold disk, on one thread. It takes 1.75 and 1.70 s, or 0.52 and 0.52 with the warming, whose own time is included.

The [log tree](a-cheaper-sleeper.md#the-changes) is now mapped, and the scheduler lends a core while a turn waits for a page (`host.PageWaits`).

## What we did not build

| Option | Why not |
| --- | --- |
| Warming before the seal | The cache then belongs to the searches, and Linux would evict their pages as soon as any others. A shortage late in the move is what ruined 0.6.1's run. An operator may also seal days after the move. |
| Warming the log tree | Edges send each stretch of old heads to one server, so each needs 85 MB of the 1.2 GB, and does not know which. Reading that much cold took 0.15 s more than warm. The upper levels are a few thousand items, which the first proofs cache. |
| Warming the landmarks | By calculation all 14 servers read them in 4 core-seconds, from blocks that the warming brings in. They are 6% of a small drill's wave, where a level is hashed from leaves. |
| Warming the earlier versions | They are 7 GB a server, of which the wave reads two or three pages a sleeper. |
| Reading 256 kB around each miss | It would begin only with the closings, and would multiply the reads of a server that is short of memory. |
| Sending closings to the sealed log's replicas | On `256.toml` the old log's lookup servers used 63 of their 112 cores, so processors were not short. A replica has 2 cores, a cold disk and 3.5 GB, and gathers from nine peers. Where lookup servers are shared this is still open, and the story on 128 cores will need it. |

## What is left

- On `256.toml` the new log's servers are the fuller ones, at 5.3 of 8 cores, with 450 batches waiting for a turn on one of them.
- A sealed log goes on sweeping for half a minute, which was 8% of its servers' time.
- On shared servers the warming may evict the new log's pages faster than the wave's own reads would. We have not run that.
