# Fewer rounds for the fence

## The problem

In a move, a lookup below the horizon needs the word of most voters. Every 4 ms, each of the old log's lookup servers called all three, which is up to 750 calls a second.
A model's study of release 0.7.0 put that at 7 cores at full size, at both ends.

**The floor** is two calls for each round, and one round for each wait that lookups will bear. One call would do only if the leader told *every* voter of each fence, and a dead voter would then stop the move.

## What changed

1. **A round asks the quickest majority.** It asks the others after a refusal, or after 10 ms. It asks all at once if the last round took 10 ms or failed, and once a second.
2. **A busy server rests for 8 ms between rounds.** A server saves up to 100 ms of unused gaps, and rests for 4 ms as before while it has some.
3. **A lookup wakes once.** It used to wake when its question was sent, and again at the answer.
4. **A lookup above the head's fence reads its record once.** It used to look for a tombstone first.

## The argument

[The horizon's argument](a-horizon-for-the-fence.md#the-argument) needs the words of *some* majority of one partition's voters, under one serial number, each given after the lookup arrived. No step of it says which majority, or how soon.

- Each call is made within its own round, and no word outlives the round. A round calls each voter once at most, so no word counts twice. The count is still against all of the partition's voters, whoever was asked.
- The list of spare voters only delays calls. It belongs to one layout's quorum, and is dropped with it. A wrong list costs 10 ms.
- A lookup joins only the *unsent* question. The sender takes that away, under the same lock, before it makes any call. The rest decides only when that happens.
- A tombstone lets a server answer with no question. So not looking for one can only cause a question, and never spare one. No head but the last has a tombstone at or above its own fence, so it causes none.

The timers thus choose whom to ask and when. None of them makes an answer count, and a clock that stands or races costs only calls or time.

## Figures

`keyferry-fleet drill move --scale 0.0002 --lookups 3000 --move-rate 300 --move-to 45 --replicas 1 --partition-bits 4 --lookup-servers 2`, with no monitoring or syncs. One build had switches for each change, and counted the calls
that voters took. The rows ran in turn, three times, on three cores of a crowded machine. No run had a violation or a miss. The share of lookups that needs a round falls from 45% to none in each run.

| | Calls in a run | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Before | 16,089, 17,061, 17,208 | 2.4, 2.4, 2.8 | 16, 18, 16 |
| Two voters, alone | 11,882, 11,353, 12,121 | 2.8, 2.7, 2.7 | 18, 23, 15 |
| A rest of 12 ms, alone | 7,938, 7,932, 7,776 | 3.9, 2.7, 2.8 | 23, 18, 18 |
| Two voters and 12 ms | 5,258, 5,396, 5,269 | 4.3, 3.4, 3.1 | 51, 24, 21 |
| **Two voters and 8 ms** | 7,610, 7,591, 7,742 | 2.7, 2.2, 3.6 | 19, 14, 23 |

Trust the calls. The servers' processor time was between 0.78 and 0.98 cores in every row, and followed the machine's other work. A call on loopback is several times cheaper than one through a tunnel.

A busy server thus makes 250 calls a second, in place of 750. The study chose 12 ms, for 167. With ten servers that would save 830 more calls a second, or about a third of a core by the study's prices.
But over a tenth of lookups wait for a round, so their longest wait goes almost whole into the p99, which already misses its target. We took 8 ms.

## What lost

| Option | Why not |
| --- | --- |
| Always give the first two voters 10 ms, as the study's prototype did | Across regions every round outlasts that, so it saves no call, and adds 10 ms whenever the third voter was the one to need. |
| A delay that follows the last round trip | It would save the third call across regions. But the loss of a region would then cost two round trips, which is past the 120 ms after which the leader is asked. |
| Keep the two voters for as long as they answer in time | A voter 8 ms away would never give its place back to one beside the server. Hence one full round a second. |
| A fixed rest | At 60 lookups a second, two in five would meet a rest of 8 ms (calculated), in a cluster that has no cores to gain. |
