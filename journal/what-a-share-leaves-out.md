# What a share leaves out

A lookup server's epochs have only its share's writes. [One inference from a write's absence](a-clean-run-at-full-size.md#a-wrong-answer) gave a wrong answer at full size.
This entry closes the races that its fix left, and looks for others of the kind.

## The races

302ab342 asked the store whether it held the label, at the time of the check. The store may have gained the partition since the pull, or the view may be of a store that has since been reopened.
Either way a write that was never asked for counted as absent, and the read index came out one head too early. A unit test showed that index. We could not make it a wrong answer, and by reading it cannot be one:
a gain commits only once the epoch's own head is settled, and a closed store fails, so the proof at the head before is refused. But nothing said that P3 rested on those two facts.

| Option | Verdict |
| --- | --- |
| Read the share before and after the check | It still reads the wrong thing. |
| Never answer at the head before | Simplest, but in a move each lookup that needs the leader would also wait for its server to apply the epoch. Not measured. |
| **Keep the request's share with the epoch** (`epoch.Pulled`, ea952833) | Chosen. It removes `Label.Held`, `HasWrites` and a closure for each label. |

**The argument.** A source drops a write only in `PullRequest.Select`, by the request's share. That same value goes with the feed to `passOn`, is never changed, and is published with the epoch in one pointer.
`Pulled.MayWrite` says no only if the epoch covers the label's partition, that share has the label, and no write names it. So the whole epoch has no write to it, whatever the store holds by then.
The lease gets epochs only as `Pulled`, and both of its uses go through that method.

## The rest of the kind

We read each user of an epoch's writes, and each decision that follows a read of a record. None needed a change.

| Place | Why it holds |
| --- | --- |
| Epochs that a server passes on | A replica pulls with no share. A lookup server forwards from a window of its own that has every write, and never from its store or journal. |
| A gained partition | Recording starts only after a pull with the wider share has been asked for, and so after the last narrower feed was applied. |
| A dropped one | The feed narrows only after the removal of its files is synced, so no replay meets records without their writes. |
| Erasures that a server never sees | Loans end with each head, and a narrowing takes the other writes out of the journal. The cache of proofs holds no value, and is keyed by the whole plan. |
| A held record | `paged.Reader.Open` reads the share before and after, so a label that is not held cannot pass for an absent one. |
| A borrowed record | It is checked against the leaves at the size of the decision. A recheck borrows again at its own size. |
| A partition gained or dropped between the decision and the proof | Both read the label as of one named size, and a tombstone is never erased. A size that has passed is refused. |
| A resharded replica's reads and scans | Each goes through `Store.partition`, which refuses a partition that is not held. `v.Held()` only routes. |
| A resharded replica's epochs | They are narrowed by range, which the epoch carries. `Apply` refuses one that is too narrow. |
| `Cell.Expect` and `IsAbsent` | They only start work early. |

## Trials

`TestChangingShareSeeds` reshards lookup servers and a cell throughout a move, with a late feed, stalls and restarts. It asks every server by itself from the instant of each tombstone.
Seeds 90,100,000 to 90,100,017 and three more passed. With the share ignored, the first fails, so the seeds would now have found the wrong answer. They do not reach the two races.
[Real processes](trying-the-last-fixes-on-real-processes.md) gave the same results.
