# Incarnations

**The problem.** A node was known only by its name, and a connection lasts for as long as it works. So after a machine was cloned, or was replaced while it still ran, the leader went on
counting the original while a node that dialled afresh counted the copy. Two majorities then shared a name and no process. On real processes, a partition of some seconds forked the log in 4 runs of 4.

**The rule.** Each start of a sequencer or a voting replica takes an ID above its predecessor's. It counts only once every majority that could include the predecessor has a sequencer that refuses that one, on disk.
We assume that at most a minority of a log's sequencers are doubled at once. Witnesses have a rule of their own, which also says when a restarted one counts at a cold start.

## Options

| Option | Outcome |
| --- | --- |
| Check the ID in the handshake, and close older connections | Not built. It does not tell a leader that was cut off what its followers refuse, and the simulator has no handshake, so it would go untested. |
| Commit each ID through Raft | Not built. A sequencer must join before there is a leader, and 0.5.0 cannot read a new command, so a rolling cluster would have no protection. |
| The earlier process wins while it is heard | Not built. Silence does not show that it is dead, so the refusal is needed anyway. And the name already leads to the new machine. |
| A replica joins through its peers in the other cells | Not built. With one cell of three down, no replica could restart. Every vote ends at a sequencer, so they can refuse instead. |
| Carry the IDs in the survey and in Raft's messages | Chosen. |

## Why it holds

**A sequencer.** Let D' replace D. The survey already made a restart safe if D was dead, so it is enough to make D as good as dead.

1. A peer stores the ID of D' before it reports its log, and checks a sender under the mutex that Raft runs under. So its answer has all that it will ever take from D.
2. If every peer answers, each refuses D, and that is all. A peer E' may itself be a new clone, whose original refuses nobody. So all the answers must show the same ID for every sequencer.
   Otherwise A could answer, then take an entry that E commits with D and A, and D' would lack it.
3. If a peer X is silent, D' needs a majority's worth of peers that have themselves joined. Our first sketch counted any three of four. But then two clones vouch for each other: D' and E' join through A and B,
   while D and E keep a majority with C. If a joined peer has been superseded, some other answer shows that, since its successor needed as many.
4. X may still count D. As before, the others then leap 1,000 terms, so nothing that X has counted can complete. To count anything in a later term, X needs a pre-vote or a vote from one of them. That message carries the ID of D', which X adopts first.
5. An answer that was meant for D' may reach D over an old connection. It carries the ID of D', so D exits and does not act on it. A process of 0.5.0 would act on it, so messages for a peer
   that is known to have an ID go in a field that 0.5.0 does not read.
6. A sequencer that loses its disk learns the IDs again in its survey, by the same intersection that returns its log.

Two starts of one name are ordered by number and then by a random nonce. A start that has not joined takes a higher ID when it meets one, and one that has joined exits. The number is at least the wall clock,
only so that a start which died after telling one silent peer seldom outranks the next.

**A voting replica.** Most sequencers store its ID. Then the leader adopts the ID and passes a barrier, whose heartbeats carry it. So a majority of the true sequencers had it before any later leader was elected,
and their votes carry it on. Only then does the replica earn its vote, as it did before, which covers any ballot of its predecessor that was already counted.
We first sent the replicas' IDs only with votes. That fails when a region is doubled: the replica's majority may include a superseded sequencer.

**Rolling.** A message with no ID is taken only from a name that is not known to have one. A survey with no ID is a start of 0.5.0, and supersedes in its turn, so a node can go back. Release 0.5.0
removes the file of IDs, which has a segment's prefix for that purpose. Otherwise a second upgrade would begin from a stale file, and refuse peers that had gone back meanwhile.

## What each part gains

`TestCloneSeeds` doubles regions of three or five sequencers, with copied or empty disks, under changing partitions and split name servers. Each row takes one part out, on the same 60 seeds.

| Taken out | Seeds that fail | A directed test that fails |
| --- | --- | --- |
| Nothing | 0 | |
| Every refusal, as in 0.5.0 | 41, 22 of them with two signed roots | `TestAClonedRegionForksNothing` |
| That peers must have joined (3) | 6 | `TestTwoClonesOfFiveSequencersDoNotJoinThroughEachOther` |
| That answers agree (2) | 0 | `TestCheckSurvey` |
| IDs in Raft's messages (4, 5) | 0 | `TestARefusalTravelsWithRaftsMessages` |
| Refusing ballots | 0 | `TestNoLeaderCountsASupersededVoter` |

So the last three rest on the argument. Their tests show that the mechanism works, and not that a fork follows without it.

On real processes the story above now saves one of the two rival values, with a copied disk, an empty one, or an original of 0.5.0. If only the sequencer is moved, neither side of the split has both most sequencers
and most cells, so nothing is saved until it heals. Release 0.5.0 does the same when the original is stopped first. The rolling upgrade from 0.5.0, and back, passes.

Those runs came before witnesses reserved heads. Since then that story's split, which parts the only witness from most sequencers, saves nothing until it heals, even with no doubled node. With the witness on the clone's side it saves one value, as before.

## The price

- Of five sequencers, several that start together need the fifth unless three others are running. Before, four could start after a power cut. Nothing tells them from two restarts beside two clones.
  The way on is an empty replacement, as it already was for a cell.
- A restarted replica votes, and stands in for the leader, only after some leader has admitted it.
- A start costs each sequencer one small durable file, and each voter makes a call to each sequencer every 2 s.
- A superseded process marks its folder. Without that, two supervisors would restart the two processes in turn for ever. A clone that is booted by mistake therefore costs one node until the operator acts.

## What is left

- A copy of a process's memory has the same ID.
- If most sequencers are doubled, the originals are a whole cluster, and only the witnesses stand in the way.
- Sequencers that are all restored forget the replicas' IDs until those next call, which is within 2 s if they can.
- A ballot with no ID is taken until the log reserves its heads, since a replica may have gone back to 0.5.0.
