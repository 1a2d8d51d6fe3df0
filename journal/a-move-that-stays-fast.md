# A move that stays fast

## The problem

In [the third run at full size](a-clean-run-at-full-size.md) the move reached 34,000 labels a second, fell to under 12,000 at 180 s, and stayed there with the voters a third busy.
Once the new log's leader was restarted it ran at its limit of 40,000. It then fell to about 16,000 when the old log's leader lost most of its processor time to its host.
So the pace was not set by processors. We had expected to spend our time on [what a label costs](what-a-moved-label-costs.md), and this mattered far more.

## How we knew

These are from 8 s of the new log's leader during the first fall, and from profiles of goroutines.

| Seen | Meaning |
| --- | --- |
| 7,400 writes a second admitted, 3,100 in conflict, and 19,000 refused as `the open epoch is full` or over capacity | About 10,500 writes of 400 bytes are 4 MiB, which is the least share of bulk writes. We infer that the share lay there. |
| 11 heads took over a period, 8 of them in the last minute | That machine stalled. Each such head cut the share to three quarters of its own epoch, however short that epoch was. |
| 27 or 28 calls in Raft at the leader, and 55 to 59 batches queued on each replica | After a refusal, each of 30 replicas sent [one batch at a time](updates-are-not-bulk.md). A cell of ten cuts a piece into batches of 27 labels, so a round trip of 80 ms allowed 10,000 labels a second. |
| 60 retries a second on each mover | A mover gives up on a call after 2.5 s, but the replica goes on with it for 8. So the same copies queued up to three times, and the repeats took room. |

Each of these kept the others going. The queue made epochs small, so the next late head cut the share to its floor, and the floor kept the refusals coming.
The review of that queue had found its pace unchanged, on loopback and with cells of one replica, where a batch is 384 labels and a round trip is a few milliseconds.

## What changed

| Change | By itself |
| --- | --- |
| A replica has one bulk call under way, which carries every waiting batch (d9bbf974) | In the simulation, with 100 ms to the leader, 100 small batches had all gone 3.0 s after a stall, and now go within the test's 2 s. A slower leader now gets larger calls, and not fewer writes. |
| The queue holds no label twice (d9bbf974) | Ten batches that were each sent three times took 600 writes to the leader, and now take 200. |
| A late head cuts the share no lower than the cells have lately borne (d9bbf974) | In a model of the rule alone, with one head in three late, 46% of a steady demand was admitted, and now over 95% is. With one in six and epochs of even length, the old rule did no harm by itself. |
| A piece grows with the next log's cells, to 96 labels for each replica (c2ea0316) | With cells of ten, a third as many calls, by count. It is not timed. |

The new share has a price. When the cells are truly at their limit, about half of the heads are late where under a third were. None is late by more, since an epoch still passes the limit by an eighth at most.

No rule of safety changed. A replica never trusted a verdict: it looks at the label again in a signed head, so a write that the queue leaves out or delays is only submitted later.

**We have not reproduced the whole collapse, or shown at full size that it is gone.** It needs over 10,000 labels a second, wide cells and a slow leader together.
Our one attempt, on 32 cores with stalled sequencers and voters, gave no comparison: five of its six runs, on both builds, passed the 100 s that we had allowed.
Two runs at a quarter of the size had these changes, and voters of one core that were full. Their old logs' heads took a second on average. Over 8 s their leaders refused 0.4% and 6% of writes, and 1.5% and 0.1% were conflicts.
They moved 8,000 and 10,000 labels a second. The first later sank to 5,000 with nothing refused, as [its voters waited for their disks](what-a-moved-label-costs.md#a-cold-voter-waits-for-its-disk-a-partition-at-a-time).

## One slow cell or server

`drill move --scale 0.002 --move-rate 2500 --partition-bits 4 --unshared` moved 80,000 labels on four cores, while a script stopped some nodes for 0.7 s in each second. These are single runs, and none missed an operation.

| Stopped | The move, s | Share of the pace | Update that met its label, p99, s |
| --- | ---: | ---: | ---: |
| Nothing | 38.7 | | 2.8 |
| A cell of the new log | 43.3 | 89% | 4.3 |
| A cell of the old log | 42.6 | 91% | 3.0 |
| A lookup server | 38.5 | 100% | 2.8 |

The other two cells had processors to spare for the slow one's proofs. Voters that are full would not.

## What sets the pace otherwise

The fence keeps five seconds' work frozen, so it gains only while a label takes under five epochs from the fence to its counted tombstone. A head of the old log took over half a second in half of the move's epochs.
Then each of the two stages often misses its epoch, and we infer four to five epochs. The model gives a climb of 1.7% a second for four and a half, and the run climbed from 8,000 to 34,000 in 90 s.
So **the time that a head takes sets the pace**, and a slow leader or a full voter lowers it with most processors idle.

| Tried, in the model of `TestThePaceOfAMove` | 40 million labels, with passes of 4.5 s | Verdict |
| --- | ---: | --- |
| Nothing | 1,092 s | Kept |
| Go on at the fence's own pace and an eighth, while no label has been frozen for 5 s | 1,023 s | Where the movers are the limit, labels stayed frozen for 9.5 s and not 5.7. |
| Also trust the tombstones of the last two epochs | 1,061 s | 6.3 s, and the test allows 6. |
| The same, only while passes are slow and steady (80ae3d27) | 1,058 s | It keeps the limits, but 3% is not worth a fourth estimate of the pace. |

We did not let a voter of two cores apply an epoch on both. That should shorten its heads, but all cells apply at once, and a fifth of lookups ask them about the fence.
The untried step is to send voters an epoch's writes while it is still open. They could then read their pages in before its end, and the feed would come in no burst.
