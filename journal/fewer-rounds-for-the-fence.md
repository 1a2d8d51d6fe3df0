# Fewer rounds for the fence

## The problem

In a move, a lookup below the horizon needs the word of most voters. Every 4 ms, each of the old log's lookup servers called all three, which is up to 750 calls a second.
A model's study of release 0.7.0 put that at 7 cores at full size, at both ends.

**The floor** is two calls for each round, and one round for each wait that lookups will bear. One call would do only if the leader told *every* voter of each fence, and a dead voter would then stop the move.

## What changed

1. **A round asks the quickest majority.** It asks the others after a refusal, or after 10 ms. It asks all at once if the last round took 10 ms or failed, and once a second.
2. **A large log's busy server rests for 8 ms between rounds.** The gap is 1 ms for each server that phones ask, from 2 to 8 ms. A server saves up to 100 ms of unused gaps, and rests for 2 ms while it has some.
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

We then put the changes onto a753aa65, with three lookup servers, `--move-rate 400` and the whole move, so that the share falls from all to none. Every row but the first also has changes 3 and 4.

| | Calls in a run | Old voters' cores | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| a753aa65 | 41,019, 41,451, 39,906 | 0.19, 0.18, 0.18 | 4.5, 4.5, 4.9 | 20, 17, 23 |
| Two voters | 26,846, 27,199, 26,733 | 0.15, 0.16, 0.17 | 4.5, 4.6, 4.7 | 22, 23, 27 |
| A rest of 8 ms | 25,908, 26,166, 26,508 | 0.15, 0.15, 0.17 | 5.1, 4.9, 7.5 | 23, 23, 61 |
| **Both, as from eight servers** | 17,653, 17,978, 18,412 | 0.13, 0.13, 0.15 | 5.4, 5.6, 6.5 | 25, 25, 41 |
| **Two voters and 3 ms, as with three** | 40,114, 39,125, 36,443 | 0.18, 0.18, 0.20 | 3.9, 3.6, 4.6 | 27, 18, 33 |

So a large log saves calls, and a small one spends the saving on shorter waits. Asking two voters seems to cost 2 to 6 ms at the p99, since the third no longer covers a short stall. The machine's load rose during the third runs.

Waking once took a shared question from 3.0, 3.2 and 3.5 µs for each lookup to 2.1, 2.7 and 2.6, in a loop of 64 goroutines. The first read of the record was 0.9% of a lookup server in a full-size profile.
That bounds the gain of change 4, which is too small for these drills to show.

A busy server thus makes 250 calls a second, in place of 750. The study chose 12 ms, for 167. With ten servers that would save 830 more calls a second, or about a third of a core by the study's prices.
But over a tenth of lookups wait for a round, so their longest wait goes almost whole into the p99, which already misses its target. We took 8 ms.

## What lost

| Option | Why not |
| --- | --- |
| Always give the first two voters 10 ms, as the study's prototype did | Across regions every round outlasts that, so it saves no call, and adds 10 ms whenever the third voter was the one to need. |
| A delay that follows the last round trip | It would save the third call across regions. But the loss of a region would then cost two round trips, which is past the 120 ms after which the leader is asked. |
| Keep the two voters for as long as they answer in time | A voter 8 ms away would never give its place back to one beside the server. Hence one full round a second. |
| A fixed rest | At 60 lookups a second, two in five would meet a rest of 8 ms (calculated), in a cluster that has no cores to gain. |
| 8 ms for every busy server (2ade9c95) | It added a millisecond to the median in a cluster of three servers, and saved that cluster a tenth of a core. |
| The same rest between renewals | Absent labels below the fence need the leader, which is about one lookup in a hundred. It would save about 700 calls a second (calculated), but those lookups are the p99. |

## What sets the share that asks

The band below the horizon is 120 s times the *plan's* rate. At 40,000 labels a second that is 4.8 million labels: 12% at full size, where 12.5% was measured early in the move, and 48% at a quarter.
It stays that wide while the old log's searches grow fewer, so its share of those rises to about a fifth.

**It cannot fall for nothing.** A move passes a silent server only over ranks that the server has given up, or else [P3 rests on a clock](the-clock-that-leases-need.md). So the band is the time for which a server may be dead, times the pace.

| Option | Why not |
| --- | --- |
| 60 s | It halves the share, but the rounds run as often. A waiting lookup's own cost is about 2% of a full-size server, and a server that is down for over a minute would stop a move that has under three to spare. |
| The measured pace, in place of the plan's | It gains nothing where the move keeps to its plan, as at full size. And the horizon must stay a lease ahead at the plan's rate, or the move could speed up only once in a lease. With the default lease that is the whole band. |

An operator whose movers manage far less than the plan can narrow the band by giving a lower rate from the start.

## The forewarning

It is one call to each voter in an epoch: 24 a second in all with 24 voters, and 0.2% of the leader's time at full size. The next epoch is due from before the forewarning, so the pace does not change.
We simulated a move of 300 labels at ten a second, with three seeds, and with the forewarning cut out.

| Round trip from a sequencer, ms | The move, s | Without | The oldest head, s | Without |
| ---: | --- | --- | --- | --- |
| 0 | 28.9 to 29.0 | 28.9 to 29.0 | 1.01 | 1.00 to 1.01 |
| 20 | 29.0 to 29.2 | 28.9 to 29.2 | 1.12 to 1.14 | 1.09 to 1.11 |
| 70 | 28.8 to 28.9 | 28.9 to 29.1 | 1.47 to 1.54 | 1.39 to 1.45 |
| 250 | 28.7 to 31.1 | 29.6 to 31.5 | 3.17 to 3.29 | 2.94 to 2.98 |

So it ages heads by one round trip, and slows no move. We left it. Its rank stays in `Leases.Move`, because a sequencer of 0.7.0 refuses a command or a snapshot with a further field.

## Idle calls

We expected calls that grow with servers times voters, and found none. Two simulated logs of 24 voters and ten lookup servers each made 900 calls a second at rest. Raft made 370, and long polls for epochs 270. Leases were 50.
A lookup server asks only its anchor's holders. In a move, each of three movers also asks every server for its state once a second, which is 320 calls. At 120 µs a call, all of that is under a fifth of a core, so we cut none of it.
