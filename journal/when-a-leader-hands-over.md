# When a leader hands over

Three faults had one cause: fixed times, and decisions from a single look.

## Slow voters deposed a healthy leader

With one range slow in every cell, the leader changed 4, 1 and 1 times in three runs of 90 s. The leader asked the replicas, and the followers asked a moment later. A slow replica
missed the first call and met the second, which looked like a broken route.

Now all ask at once, and a follower must do better four times in a row. The rounds begin after 1.5 s and not 3, so a leader that is truly cut off goes about as soon as before.

| Rule | Changes of leader in four simulated runs of 90 s |
| --- | --- |
| 0.5.0 | 9 in all |
| All ask at once, one round, with the budget | 8 |
| The same, four rounds | 0 |

We guessed that asking at once would be most of the cure. It gained almost nothing, since a follower's call still leaves one hop later. The real case had no change in three runs.

## Slow disks elected nobody

A vote waits for two syncs, and a candidate started over after 0.6 to 1.2 s. With syncs of 700 ms nobody was elected in a minute. A node now ticks Raft half as fast for each further term that passes
with no leader, up to eightfold. Voters slow down too, or their own campaigns would end the candidate's. Syncs of 700 ms and of 2 s now elect, and a first election is as quick as before.
A longer fixed timeout would have slowed every failover.

## A leader with a slow disk stayed

A leader applies only what its own disk holds, so it slowed the whole log unless one write took 1.5 s. It now counts the ticks at which committed entries wait for its slow disk, and then uses the trial
that a slow link already had. That passes only a follower whose majority has no slow disk. With syncs of 400 ms it hands over within 6 s, once. Where every majority has a slow disk it stays.

Our first rule counted only the part of a write past 250 ms, and missed those 6 s. Writes of under 250 ms never cause a handover.

## The budget

Load that follows the lead passes every trial, since the followers are always the quicker. So every sequencer counts recent changes of leader, and a leader must stay for a time that doubles with them, up to 64 s.
A budget in the leader alone would have let the lead go round the group. With slowness that follows the lead, the test allows ten changes in five minutes.

The price is that after many elections, a leader that the cells cannot reach may stay for up to 64 s. A write that hangs for 6 s is exempt.

None of this touches safety: it changes only when Raft is asked to elect or to transfer.
