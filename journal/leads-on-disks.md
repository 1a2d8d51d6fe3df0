# The leads on disks

Testers and reviewers, all models, had left these as seen once or only read. Another model followed each.

## Bugs

| Lead | Entry |
| --- | --- |
| An unreadable last page of a journal passes for a torn tail | [The first page was the one that lost data](bugs/an-unreadable-header-hid-a-segment.md) |
| An unreadable page of `erasures-1` spoils later lines | [Fixed](bugs/an-unreadable-page-spoiled-later-erasures.md) |
| Damage to a running node's `erasures-1` is never mended | [Fixed](bugs/records-of-erasures-rotted-unnoticed.md) |
| Reshardings stick with the least room that `init` accepts | [Fixed](bugs/init-understated-the-room-for-uneven-partitions.md) |
| The scrub restarts from partition 0, and a start resets the segments' age | [Both fixed](bugs/restarts-starved-the-scrub-and-the-trim.md) |
| A repair that has run out of inodes waits for bytes | [Fixed](bugs/a-repair-waited-for-bytes-that-it-had.md) |
| A donor's answer to a lookup server has no bound | [Fixed](bugs/a-large-shard-could-not-be-loaded.md) |
| The registrar exits on an unreadable table | [Fixed](bugs/a-damaged-file-kept-the-registrar-down.md) |
| A lookup server gives a hung donor a minute | [Fixed](bugs/resharding-waited-on-a-hung-donor.md) |
| A recovery refuses a young copy with a damaged `store` | [Fixed](bugs/one-bit-voided-a-whole-copy.md) |
| `lookup-servers stop` does not return on a hung disk | [Fixed](bugs/a-hung-instance-could-not-be-stopped.md) |
| A donor's heap passes its budget (K65) | [Fixed](bugs/lending-copies-doubled-a-donors-heap.md) |

## No bug found

**A crash within `dropOutside`.** On a full disk the files go before the manifest. `TestAHandOverWithNoRoomForItsManifestSurvivesAPowerCutAnywhere` cuts the power at each operation. A folder that is caught in between
does not open and vouches for nothing. It is repaired whether the change goes on or is taken back.

**A lack of file descriptors.** We lowered the limit of each real process in turn, under writes: a replica, a lookup server, three sequencers and a witness, and the first two again while they copied. Each exited and named the cause, as for a failed disk, and
was ready after a restart. Starts with limits of 12 to 60 began no repair. `fsck` passed for the roles that have it, no write failed, and 60 sampled labels had their last values. We did not try a mover, an auditor or the registrar.

**A lookup server estimates a gained partition from its first** (`paged/rebuild.go`). In three simulated runs with too little room it stayed ready, said what it waited for, and finished once it had room.
We did not try a partition far larger than the first. By reading, the server then at worst fills its disk, and passes requests on until it has room.

**Each gained partition reads the donor's journal again.** By reading that is true, and costs only time.

**Removing a server held an update for 9 s** (half of K33). That was one run with 25 processes on two cores. We removed a replica and a lookup server from two real clusters on three cores, under 588 updates. None failed, and the slowest took 3.0 s.

## Still open

**One damaged partition takes its replica out of service** (the other half of K33). It has an expected failure. Other cells answer meanwhile, and nothing is lost.

We built one fix, in about 30 lines, and did not keep it. When a scrub met damage, the store narrowed its range to the larger side of that partition, and a resharding copied it again in service.
In six simulated runs with up to three damaged cells, the replica stayed ready and was mended, even across a restart. But a range has no gaps, so it served only two of its three sound partitions. Damage that a read, a write or a start met still ended the store.
Worse, it took partitions that had been voted on out of the manifest with no vouch. [The rule for dropping stray files](bugs/an-unattached-copy-kept-an-erased-value.md) is safe only because that never happens.
We showed no loss, and ran no seeds. A sound fix needs ranges with gaps in the manifest, ballots and vouches, which is a change of format and of voting.

**A replica can pass its `memory`** (K65, and a replica of 128 MiB that took 169). These are peaks of anonymous memory in MiB, for replicas of 128 MiB with 40,000 values of 3 kB. The first column is the worse of two runs, except for the move.

| | Sequencers of 2 GiB | Sequencers of 128 MiB |
| --- | ---: | ---: |
| An import | 132 | 115 |
| A restart | 97 | 92 |
| Donating a copy | 68, or 131 just after its own repair | 69 |
| A move, in the new log | 140 | 130 |

Part of the excess is the epoch, whose size follows the leader's memory and not the replica's. A container's limit for a replica is twice its `memory`, so none of these would be killed.
`TestOneLargeEpochStaysWithinTheBudget` is the expected failure. The second column is our attempt: smaller epochs took off 10 to 17 MiB, and still left the move above 128. We changed no code for this part.
That says nothing of the machine that was lost at full size, whose cause we could not look for.

**A lookup server's heap after a restart** (K65) is no larger than it can be before one. In 40 simulated restarts of tiny stores it peaked at 1.04 and 1.28 times the budget, against 1.10 and 1.28 while running. Epochs that are not yet settled may pass the budget by design.

## The four rules for disks

| Rule | Today |
| --- | --- |
| Freeing room needs no room | It holds for a hand-over, as above. A replica that restarts on a nearly full disk now also trims its journal at once. Rewriting a journal still needs room for one epoch. |
| A read error is repaired as damage | It is tested for replicas and lookup servers, and now for a sequencer. The registrar repairs itself at its next start. No test strikes a witness. |
| A hung donor is passed over | A replica [leaves it after five seconds](bugs/resharding-waited-on-a-hung-donor.md), and updates resumed after 4 s in the case. So does a lookup server. |
| Long work heeds SIGTERM | A node exits 19 s after the signal, whatever it is doing. |
