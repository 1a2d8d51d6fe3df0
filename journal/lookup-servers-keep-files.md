# Lookup servers keep files

## The problem

A lookup server kept every leaf in its heap. At 3,000 updates a second it filled within hours, and then dropped its data
and passed every request to the voters. Each restart copied everything again, which took two minutes at full size, and a
restart of all of them together read the whole log from the voters. [The paged tree](leaves-in-pages.md) was built to end
that. This entry is about the store around it, `internal/store/paged`, which replaces `present`.

## Decisions

We built only the first column.

| We chose | Over | Because |
| --- | --- | --- |
| A journal of the server's own | One stored head, and the feed to fill the gap | Partitions are saved in turn, so they open up to 30 s apart. With a journal, `Open` reaches a signed head and checks it with no other node, and the follower never sees a store that is between heads. Voters will need the journal anyway, and it is the replicas' package. It costs one more write of each epoch. |
| Another task appends and syncs, and settles only what it has synced | A sync in `Confirm`; a hook before each save | Lookups near the fence wait for each head, and a sync can wait behind a sweep. One rule then keeps every partition within the journal. |
| A note in each partition's manifest, with its log and its records | One file that describes the folder | One folder may be emptied or restored without the other. Each partition is judged by itself, so a changed share, a lost folder, damage and an interrupted load are all one case: some partitions are lacking. |
| The calls of 0.5.0, for loading | Copying files | One path serves replicas and lookup servers of both releases, in both directions. The loader hashes everything, so it trusts no donor's files. |
| The whole log tree on disk, and six days of it in the heap | Only its end | A search from any old head is then answered alone. Two rules went: how far a server reaches, and the room for an auditor's lag. |
| A full disk closes the store, until there is room | Following the heads with no data | That was the hollow server. A closed store is a state that loading already had. |
| A new share is taken up at a restart | Changing it while serving | The tree cannot yet add a partition while it is open. A restart loads only the partitions that changed. |

## What it costs

`BenchmarkFullSize` proves whole searches late in a move, for an edge server that holds tops, with a sixteenth of the
shards at their true depth. The two stores ran side by side on four cores of a busy virtual AMD EPYC. The files were on
tmpfs, with no huge pages. Each cell is one run, in µs of processor time, for the paged store and then `present`.

| | Old log, 236 million leaves | New log, 37 million |
| --- | --- | --- |
| A search, with the tree as it was | 46 and 41 | 37 and 20; 38 and 22; 32 and 19 |
| Without verifying a page that is only touched | | 33 and 19, which is no gain that we can see |
| With a cache of popular keys' trails | 32 and 34 | 29 and 20 |
| The final code, in a run twice as long | **41 and 41** | **38 and 20** |
| A leaf, with its share of sweeps | 27 and 12 | 19 and 5 |

**A search in a young log in a move costs 9 to 18 µs more than it did,** of over 100 for a lookup. We wanted no more. A trail holds until its page
gains a leaf, and a page is eight of the old buckets, so there it lasts about 20 s. A third of the time is waits for memory.

`drill steady` gave these, for one lookup server and edge traffic with no monitoring. The machine was busy, and each is one run.

| | The paged store | 0.5.0 |
| --- | --- | --- |
| All the server's time for each lookup, at 4 million versions and 5,000 a second, before the trails and the changes below | 129 µs | 103 |
| The same at 1 million and 2,500 a second, with the final code | **188 µs** | **172** |
| Loading 4 million versions on two cores | 13 and 17 s, with history | 5.5 s, and 6 for the past |
| Opening them, from tmpfs | 0.4 and 0.5 s | |

We have not timed a restart at full size. The tree alone took 9 s there, and the journal adds up to 40 s of epochs to apply.

### What the overload drill showed

On one core, the base load took half as much again as on `present`, and waited longer. These are parts of a profile of 30 s
in a move, before and after all five changes. The whole fell from 9.8 s to 8.0.

| Cause | Change | Before | After |
| --- | --- | ---: | ---: |
| A top's nodes were hashed one by one, from their leaves | Runs of nodes, from stored values, in one batch | 1.42 s | 0.31 |
| A young shard was not swept until one page had 512 fresh leaves | It is due at half its leaves and 16 | 2.14 s for all paths | 1.75 |
| The sweeper visited every shard after each save | It looks only after a change | 0.42 s with the saves | 0.29 |
| A scrub of a partition every 2 s | Every 10 s | 0.22 s | under 0.1 |
| Sweeps and scrubs ran for 2 MiB with no pause | They give way to lookups after each 250 µs | | |

Before the `one-range` strike, the p50 and p99 fell from 6.3 and 40 ms to 2.7 and 25. The `capacity` strike still failed, with 238
lookups missed where it had 818. Those runs put the load of six cores on four.

## Why it is safe

- **No root is served unchecked.** `Confirm` compares the log's root, from the computed prefix root, with the signed head.
  `Open` does so for every entry that searches read. The follower then serves nothing until it has reached a head that was
  the latest after it started, so old files only cost time.
- **No record is served unchecked,** as before: each must fit its leaves. A peer's records may be ahead of its leaves. The
  note has their size, so after a restart too the store refuses reads before that size, and passes over only writes before it.
- **A label outside the share is never absent.** A partition whose note differs from the share is lacking. One that lies in
  the wrong folder is removed before the store runs, or a later change of share could take it up with writes missing.
- **A signed head is not given up for a log that lacks it.** A load extends the journal's head or fails. The follower shows
  that head to the leader even if the store will not open. A lookup server's files can therefore halt a restored log, which
  its memory could do only while the process lived. A server lends nothing until it has caught up.
- **Only what can be fetched again is deleted before its replacement.** The disk cannot hold two copies. Another log's files
  are never changed.
- **An erasure outlasts a crash.** A segment goes only after all earlier ones, and only once every partition is saved past it. Until
  then each `Open` finds the erasure again, and afterwards the tail's mark does. A server with no open store used to
  confirm erasures, since it held nothing. It now refuses, as a replica does.

## What we guessed wrongly

- The fence waited for the bytes that the files had. A partition is saved up to 30 s after its epochs, so a fast move
  filled the simulated disk all the same. The room now leaves twice the journal's size free.
- The tree settles three heads behind, so an erasure in the last epoch of a stopped log would never have reached the files.
  A head is now settled anyway once it is five to ten seconds old.
- Sweeps ran whenever the heap passed its mark. If the last three epochs filled it between them, every shard was rewritten for
  each epoch, and a server of 64 MiB fell minutes behind. Only heap that a sweep can free now starts one.
- Every shard split its pages at the same size, and a split hashes the shard again, which takes about 4 s with history. A benchmark
  that crossed that size took 103 µs for a leaf. Each shard now has a limit of its own, so splits are spread over each doubling.

## Not done

- A server that was down for over three minutes loads every partition again. Leaves since a size would be cheap to send,
  but records carry no entry.
- A shard of the load's calls is a 4,096th of the log, which is 33 MB of leaves at 2 billion.
- `keyferry fsck` does not read these files. The server checks them itself, and they can be deleted.
