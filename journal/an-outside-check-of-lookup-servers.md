# An outside check of lookup servers

Within one hour, lookup servers [moved to files](lookup-servers-keep-files.md), came to hold earlier values, and began to
[serve every log from one process](shared-lookup-servers.md). A model that had written none of it listed what the documents promise, and tried to break that.
It found three faults, all about what stays on a disk. It found no wrong answer.

## The promises

| | A lookup server | Outcome |
| --- | --- | --- |
| 1 | Gives no wrong value, no moved value as current, and no proof that accuses an honest log, whatever its files hold. | Held |
| 2 | Refuses once it is a lease behind, or ten seconds if that is longer. | Held |
| 3 | Mends old, missing and damaged files by itself, and takes up a new share at a restart. | Held |
| 4 | Refuses another log's or server's folder, and changes none of the store's files there. | Held |
| 5 | Passes requests on while its disk is full, and goes on once there is room. | Held, but it could fill the voters' disks |
| 6 | Goes on with one log while the other's instance has failed, is loading or has a full disk. | Held |
| 7 | Serves no value once its erasure has succeeded, and loses the value and its opening from its files. | Held, but not after going back to 0.5.0 |
| 8 | Deletes its copy of a log once the cluster file lets that log go. | It deleted more than its copy |

## What we did

We ran `keyferry-fleet drill faults --seed 9101`, with the seven faults of lookup servers and four others. Its check found no violation in 175,460 records.

The other runs had phones and an oracle of their own, which share only the client with the drills. There were 5,000 idle accounts, 40 owners who wrote and monitored, and an erasure every four seconds.
Twelve phones were each tied to one server, and looked up, synced, read fixed versions and monitored. The oracle checked that every value had been sent, that a head held every update saved at or before it,
that no label came from an earlier log once any phone had seen it in a later one, that nothing erased was served, and that no phone raised an alarm.
At least 25 s after an erasure we searched every file of every lookup server for its values, and for their openings, which we had read from those files before. A control on a restored folder found 79.

| Run | Faults | Answers checked | Erased labels searched for |
| --- | --- | ---: | ---: |
| Two seeds, before a move, in it and after the seal | 68 drawn: kills, also in a load and of all servers; pauses; old copies of either folder, or laid over the files; foreign folders with and without their mark; an emptied mirror; flipped bits, truncation and removal, of open and closed files; a full tmpfs. In one seed two servers had 64 MiB. | 60,190 | 196 |
| Shares | Two servers added and removed in a move, with only some restarted; 25 stops of one instance; all servers and the sealed log's replica restored while the new log's replica was paused; a retirement, and then a folder from before it | 28,650 | 31 |
| A roll from 0.5.0 in a move | Each node killed, and each lookup server again within two seconds of its first start | 12,850 | 32 |
| A long absence | One server down for five minutes of a move, with erasures waiting for it | 20,260 | 7 |
| A recovery in a move | One server down through it, and two restored afterwards from before it. The phones stopped first, and `keyferry lookup` checked 36 labels afterwards. | 3,010 | 11 |

One answer came from a head 9.2 s old, just after a pause of that length. Our oracle first allowed 8 s, but the documents allow ten seconds and a sixth of a lease, so later runs allowed 14 s.
Two rolls were void by our own mistakes: one had a single sequencer, which needs `vouch`, and was still running in the folder of the next.

## The faults

**A server that went back to 0.5.0 kept erased values.** That release ignores the store's files, and confirms erasures. `erase` exited with 0, and three labels' values
and openings stayed in the journal and the tree. A line in the changelog would have been a warning and no fix. So the folder's mark now has a role that 0.5.0 takes for another node's,
and that release asks for an empty folder. A new format would also have stopped it, but with the advice to run the later release. The mark is written before the store opens, so no value lies under the old mark.

**A retirement deleted the operator's files.** The manual says to mount a disk at an instance's folder, and the server removed everything under that folder. In our run that was a backup of the
log's replica. It now removes only files with the store's names, and then its mark and its lock. That is a subset of what it removed, under the same conditions, and every file that can hold a value has such a name.

**A server with a little room made the voters keep their journals.** A replica trims nothing for two minutes after a call for a copy. A server with less room than the partitions that it loads at once
filled its disk, removed what it had begun, found room, and began again: 576 calls in ten simulated minutes. An earlier release had the same fault by another road. We found it by reading.
Such a load now waits ten minutes, or until a folder has a sixteenth more room. A wait alone would delay a server that has been given a disk, and any growth at all
would be met whenever the other log's store freed a file. A bound in the replica would end the whole kind, and is not built.

Each fix has a test. After them, 42 fresh seeds of `TestSeeds` and `TestLookupSeeds` passed, from 91000 on.

## Reviews

- **The voucher.** `vouch` at size 0 was refused in a copy of the operator's folder, also after `init` there, and any other size is refused by the leader. We started the log by `status` and by `vouch` in the original,
  and by the refusal's own steps in the copy. After each we reset every bundle, and `status` in the original started nothing.
  By reading, a folder that got the log by a copy of `config/cluster.json` alone lacks the stamp, and would not be refused.
- **No lease from a sealed log's restarted sequencers.** A server stops waiting for a lease once it has the final head, so the refusal strands none. A server with files from before the move caught up beside a restarted sequencer.
- **When a log's files go.** `dutyFor` is sound. But after `init --lost` the lookup servers' copies may be the last, and no tool can use them. The manual now says so, and that no erasure reaches a server that was removed.
- **Which log an address means.** We found no address that leads to the wrong log. We only read this.

## Not tried

- Power cuts and failing writes, which only the simulation and the store's tests make. All our folders were on tmpfs.
- A disk that hangs under one log, and a flood on one log while the other is measured. The instances share their queues, so promise 6 is weakest there.
- Size. No shard split, and no server was made to gather history. A sweep or a backfill was brief, so kills met them only by chance.
- A server that the feed has left behind. Our small log's feed still reached back five minutes, so only the simulation covers that.
- Damage to a table of distinguished entries, which our runs never drew.
- An auditor, an edge, a stolen key, and `keyferry-fleet replay`.
