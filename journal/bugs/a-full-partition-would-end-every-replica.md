# A full partition would have ended every replica

A lead from reading the code, by a model. We class it as 2. `docs/limits.md` said that a partition holds about 15 million versions, and that input past a limit is refused. Nothing refused it. A merge failed once the tree's part of the
file reached 4 GiB, the replica exited, and it would fail again after each start. Every copy holds the same leaves, so all would stop together, with no way to move the log.

We did not run a partition of that size. We wrote trees of 2 million leaves, and measured the bytes for each version:

| Leaves came | Histories | Nodes |
| --- | ---: | ---: |
| One in every entry | 173 | 117 |
| One in every twentieth entry | 168 | 92 |

So the limit would have struck at about 14.8 million.

## The fix

A replica refuses a user's value, an import or a mover's copy as `too-large` once the log's versions come to 15 million for each partition. The VRF spreads versions evenly, to within a thousandth at that size. Tombstones and erasures are still taken,
so a full log can be moved and sealed.

Tombstones, erasures and writes in flight can pass that mark, so the files need a margin. They had one all along: nodes can reach 4 GiB and histories 16 GiB, but the check held their sum to 4 GiB. Each now has its own limit, and by the figures above a partition
holds over 30 million. The format is unchanged, and 0.4.0 reads such a file.

We first counted a tombstone to come for each label. A tester of outages, a model, noted that a successor would then refuse a mover's copies at half of what 0.4.0 took. The margin holds a tombstone for every version, so we dropped that.

The rule is the replicas' and not the sequencers', since those must all compute alike through an upgrade.

`TestAFullLogRefusesValuesAndCanStillBeMoved` shows the refusal and the move, with the limit lowered. No test writes a file of 4 GiB. Each round of a write adds up the head's census, which we did not time.

A successor with too few partitions has [its own entry](a-successor-that-barely-fit-filled.md).

When the refusal may say that nothing was saved is in [its own entry](a-full-log-disowned-a-saved-update.md).
