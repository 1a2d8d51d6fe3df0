# Resharding in service

## The problem

A cell's partitions are cut evenly, so one more replica changes the range of every other. Each then closed its store and went through a repair, which
verifies all that it has and copies the log tree again. The whole cell was out of service until the slowest copy had ended. Where voters answer the lookups,
adding machines first took away a third of the capacity.

A lookup server took up a new share only at a restart. So adding one meant restarting all the others, and a removed server's partitions had one keeper until then.

## Decisions

We built only the first column.

| We chose | Over | Because |
| --- | --- | --- |
| An open store gains one partition at a time | Copying in the background, and then opening the store again | Reopening replays the journal, and refuses lookups meanwhile. A copy that waits for the others also needs its own budget and erasure. |
| The replica pulls the epochs of its old range and its new | A second journal for gains; a save of the gains inside the switch | The one journal then has everything after a copy's files, so attaching needs no write. A save would hold up a head for several syncs. |
| Epochs of any range in the journal | Starting the journal afresh at each step | Peers are reading it, for their own copies. |
| The old holder stops voting at once | Letting it vote until the hand-over | A cold start asks the layout's holders. A vote from any other replica would need a new argument. The cost is the same as before: the cell has no vote on a partition that is moving. |
| Servers ask their peers what they serve | Trying the layout's holder, and falling back | Paths travel in batches, and one partition that the peer lacks fails the whole batch. Retries have a budget of a tenth. |
| A lookup server rebuilds the partition from its own leaves | Adding records to the files that it has | The partition may change folder, and gains or loses its history. Its own leaves cannot differ from a signed root. |

We had hoped for one mechanism. But a replica's partitions are separate trees that come and go, and a lookup server's are always there and only change their contents.
The two share the catching up of a partition outside its tree, the asking of peers, and the pacing. A repair can still re-cut, since a replica may be damaged or left behind meanwhile.

## Why it is safe

**A gained partition is right.** Its copy passes the check of `fsck`. It is saved only at a head that this replica has confirmed, and only if it has that head's state. It is compared with each later head.

**A restart has all that was voted on.** A partition is attached only once the store's own journal has brought it from its files to the last epoch, under the writer's lock. From then on `Apply` refuses an
epoch that lacks it, and trimming waits for its saves. Attaching fails if trimming or narrowing has been decided on past its files. The manifest names it only after that, and ballots, stocks and vouches go by the manifest.
If that ever failed, the replay would differ from a head, and the replica would repair itself.

**Votes.** A ballot is cut to the partitions that are held, given and earned. A replica earns its vote again after each gain, as it did after the restart that a re-cut used to be. It says `Voting`, on which cold starts and
leaderless lookups rely, only while that covers all that it is given. It notices a layout within a quarter of a second, where it used to take a pull. It tells a reseed nothing until its range is the layout's. The sequencers are unchanged.

**Delete last.** [The rule](bugs/the-hand-over-had-no-one-rule.md) is the same, with one change. The giver goes on following the log, so it asks for the epochs that it had when it stopped keeping the partition.
It has voted on no later one, since a ballot is cut after it is made. It has vouched for no later one, since a stock reads the epochs before what it keeps. One task both changes what the store keeps and drops,
so a partition is never kept again between a vouch and its removal. Files outside the manifest's range, whether half gained or half dropped, go only on a new vouch.

**Erasure on a replica.** An attached partition gets erasures as any other does, and the purge after it is attached saves it. A sealed log's erasures are remembered for every partition, and reach a gained one before any reader.
A dropped partition leaves the journal at the next purge, or the next start. A replica with installed files that are not attached confirms no erasure. A copy on the stage has an erased value until that copy ends or fails.

**A lookup server's partition misses no write.** The feed is widened first, and recording starts only once the task that pulls has taken up the wider share. The partition is built at a settled size from then on, and the journal is kept from there.
The feed narrows only after the old manifest has durably gone. A start takes its share from the files. A reader looks at the share before and after it reads a record, so a label whose records have just gone never passes for absent.

**P3.** A server may answer while it applies an epoch that does not touch the label, so that epoch must have the label's writes. A gained partition is served only once every epoch from the narrower feed is settled.
The feed narrows only after a dropped partition has left the share, and every proof, cached or not, then opens the label's record and is refused. On a replica an epoch names its range, and counts as touching all outside it.

**A partition always has a keeper.** A server drops one only when every server that is given it says that it keeps all its versions. One that is giving it up does not say so, and it changes what it keeps only between steps.
`init` refuses to remove all the holders of a partition while other servers stay, unless a log exchanges all its own servers for shared ones. Any mistake here costs only reads at the voters.

## What it showed

`keyferry-fleet drill reshard` goes from three servers to four and back. These runs had 400,000 versions, with the generator and about 25 processes on **two cores** of a busy machine. Each row is one run.
The columns give the lookups' p99 in ms, and how long each change took.

| | Lookups a second | Quiet, three times | Growing | Shrinking | Missed |
| --- | ---: | --- | --- | --- | ---: |
| A voting cell | 100 | 29, 80, 42 | 45, in 10 s | 103, in 18 s | 0 |
| A voting cell | 150 | 51, 71, 52 | 250, in 16 s | 82, in 19 s | 0 |
| The same, leaving service as before | 150 | 133, 51, 51 | 168, in 22 s | 131, in 15 s | 0 |
| A voting cell of a million versions, with 1.8 cores busy when quiet | 500 | 229, 158, 99 | 9,306, in 39 s | 1,294, in 34 s | 397 |
| Lookup servers, with no read at a voter | 400 | 32, 29, 28 | 38, in 26 s | 83, in 30 s | 0 |

**So twice the quiet p99 is not shown, and at this size neither is any gain over leaving service.** A process gives way only to its own lookups, so here every copy takes its time from the other
servers and from the generator. We believe that this is the cause, since the generator's own lag rose about threefold too, but we took no profile. It needs a machine for each server.

What the simulation shows is that every old server stays ready, and answers each search at the first attempt, while its cell grows, shrinks or is reversed.
While a new replica is awaited, the cell borrows no path from another. We took out seven guards, one at a time, and a test failed for each.

## What we guessed wrongly

- A lookup server first took one partition at a time. Each waited about four heads to be settled, so growing had not ended after 105 s. With up to 16 in a step it took 26.
- The first form of `init`'s refusal also refused the manual's change from a log's own lookup servers to shared ones. No ordinary test noticed.

## Not done

- A damaged partition still takes its server out of service. Every epoch's root and most searches on a lookup server need that partition, and its replacement is built from its own leaves.
- Each vouch replays the holder's journal without pacing, and verifies its whole log tree, up to nine times in a hand-over. A gained partition's tables are also built without pacing. Look there first if the p99 suffers at full size.
- A removed server is refused by its peers at once, so it cannot hand anything over. Its partitions have one copy fewer until they are copied, and one update took 9 s as it left.
- A replica whose new range lies above its old one, with a gap, also copies the gap unless its old partitions are taken over first.
