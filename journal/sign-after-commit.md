# Sign only what is committed

## The problem

A leader can be paused or cut off at any line, and wake believing that it still leads. If it signs
anything that its successor will not, the log has forked, even if the signature is never released.

## The design

An epoch is two Raft entries. `End` fixes its writes, timestamp and marks. `Roots` fixes what the
cells agreed on. The head is computed by `internal/sequencer/state`, which has no clock and no I/O,
and is signed where `Roots` is applied. That is the only call to the key.

**Every sequencer signs, not only the leader.** Both suites sign deterministically, so all get the
same bytes. We considered committing the leader's signature as a third entry. It costs another Raft
round in each epoch and adds a step at which a leader can die. With every node signing, any follower
can serve the feed, and there is no "signed but not yet published" state to recover.

**Admission is decided at apply.** The leader checks only size and room. The conflict window, the
fence and the seal are rules of the replicated state, so a write and a fence have one order whoever
proposed them. The marks in `End` are requests, and the state clamps them to the plan as it is by
then. A pause that was committed just before is thus obeyed.

**The seal needs a census taken behind the whole fence.** `Fenced == EndRank` and `Live == 0` are not
enough if they come from different epochs: a sign-up can be in the epoch that completes the fence.
Both are read from the latest head, after which no write can add a live label.

**Snapshots hold no values.** A snapshot is the state just after an `End`, when the open epoch is
empty, and it is used only once that epoch has its head. So trimming is bounded by what the cells
hold with no extra bookkeeping, and erased values leave with the segments. The cost is the conflict
window, 16 bytes for each write of the last 16 epochs.

## Throughput

`BenchmarkSubmit` runs five sequencers and three fake cells in one process, over TLS and real files,
with 1.5 million writes of about 450 bytes. All runs had 8 threads on a shared 32-core machine at a
load average near 50, so they are rough.

| Version | Writes a second | Heads a second | Busiest sequencer's CPU for a write | Allocated for a write, all nodes |
| --- | --- | --- | --- | --- |
| First (fb7e0e9) | 41,950 | 0.62 | 16 µs | 57 kB |
| Pull's answer sized once | 89,806 | 0.96 | 14 µs | 34 kB |
| Epoch slices and Raft batches sized once too | 80,836 | 0.97 | 10.5 µs | 30 kB |

The CPU figures leave out background garbage collection, about a sixth of the whole. The cap of
48 MiB of bulk writes an epoch allows about 100,000 a second. We expected Raft and the disk to
dominate. In the first profile 27% of all CPU was encoding answers to `Pull`, most of it in growing
the buffer. That run's cells also gave up on a pull after 0.6 s and asked again, and we raised that
limit in the same step, so the gain is not all the buffer's.

## Changing leader

`TestWritesResumeWithinThreeSeconds` measures, in simulated time, from losing the leader to a head
with a new write in it. The table has the worst of 200 seeds.

| | Killed | Paused | Cut off | Deaf (sends, cannot hear) | Seeds over 3 s, all kinds |
| --- | --- | --- | --- | --- | --- |
| Raft with pre-vote and quorum check | 2.80 s | 3.07 s | 3.21 s | 4.02 s | 15 of 1,200 |
| Nodes tick out of phase | 2.05 s | 2.05 s | 2.05 s | 3.13 s | 5 of 1,200 |
| A leader says when it stands down | 2.05 s | 2.05 s | 2.05 s | 2.84 s | none |

Nodes that start together tick together, and the timeout has only six values, so elections often
tied. A deaf leader is the slow case, because its heartbeats hold the followers back until it notices.
At 1,000 seeds one deaf leader still took 3.07 s: an append that had been queued arrived after the
resignation and restarted the followers' timers. With that queue dropped, the worst is 2.97 s.

With real processes on one busy machine, `keyferry update` started at the moment of the signal
finished in 1.5 to 1.8 s after five SIGSTOPs, and in 1.6 to 2.0 s after five SIGKILLs.

## Can the tests fail?

We planted twelve bugs, one at a time. Eight were caught at once. Four were not: an unspent vote, a
fence that ignores the move lease, a lease without a read index, and a trim before the head. The
lease test had passed only because a steady fence never wants a rank that was just announced, so it
now raises the rate mid-move. All twelve are now caught.
