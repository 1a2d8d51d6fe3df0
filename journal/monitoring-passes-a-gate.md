# Monitoring passes a gate

## The problem

On [an eighth of the grown log](an-eighth-with-trails.md), 0 or 1 calls of `Monitor` finished a second, of 159, while monitoring filled the machines. We did not know why.

**A cluster that is short of time for monitoring collapses, and we have reproduced that on one core.** A gate now prevents the collapse in that small cluster. It makes no call cheaper, and it has not run on the grown log itself.

## The small cluster

Three cells of three replicas held 2 million versions in 64 partitions, with trails and no mirror. All of their nodes shared one core, and the generator had four others.

    keyferry-fleet drill stages --grown --scale 0.001 --heads 2000000 --partition-bits 6 --lookup-servers 0 --cells 3 --replicas 3 \
        --cores 1 --sequencers 1 --lookups 600 --syncs 0 --monitors 100 --seed 102000001

A private build changed two things. The last twelve days had a head each second, since a day of this drill's usual past has only 3,650 heads, whose tops all fit in the cache. Shards had about 8,000 leaves, so that a partition had several, as in the eighth.
It also counted the phones' questions by their outcome. Each run restarted the nodes on the same files, with the same 3,000 devices.

**Every file was cached, so no run here shows what the disks cost.** The machine's load average was often over 100, and the cluster's capacity varied from about 60 to 90 calls a second between runs.

## The devices are realistic

They had missed 5.4 to 6.7 versions on average, where the customer's rate gives 6.48. The median was 2 or 3, the p99 about 60, and the most 1,487.
On an unloaded cluster a call takes two rounds in the old log and 90 kB. It needs **ten proofs about users' labels:** a search and a page for the owner, and one for each contact. That costs the replicas about 10 ms.

The eighth's third run made 2.6 million such proofs for about 64,000 calls, or 40 for each. So about three quarters of them were probably repeats, and its 60 ms a call is not a call's cost.

## The cause

In one run with no gate, the calls that finished fell from 81 a second to 1 within 50 s, of 100. These are two successive periods of 20 s from its middle.

| | Earlier | Later |
| --- | ---: | ---: |
| Mean time of the contacts' round, s | 2.1 | 7.4 |
| The owners' pages answered | 1,650 | 1,441 |
| Contacts answered | 11,296 | 4,755 |
| Contacts refused or timed out | 416 | 2,830 |

The replicas repeated 4,210 calls for monitoring in that run.

1. **Nothing bounded the requests under way.** The scheduler lets new work in whenever no begun work waits for a core. But a begun request mostly waits for label holders and keepers, so it does not hold the next one back. The queue forms behind the entrance, among work that has begun.
2. **That queue outgrows the time-outs.** A forwarded part gets 2 s, and a call to a keeper 3 s. The part is then sent to another cell, while the keepers go on with the first one's searches. At 3 s the phone hedges too.
3. **First rounds survive, and later ones do not.** The edge sends a first round to the owner's holder, so it is not forwarded. The contacts' round needs most of the cell. Each new device therefore takes its first round's time, and almost none ends its second.

We had three wrong guesses.

- We thought that a retry lost its pages. The phone commits every answer of a partly refused round, and asks only for the rest. The loss is between the servers.
- We thought that the drill's devices might owe too much.
- From the code we suspected earlier tops, since joining one reads a block in every shard of the log. Reading those blocks was 9% of a profile, with about 256 shards. It does grow with the log, and may matter on a cold disk.

## The options

| Option | Verdict |
| --- | --- |
| Longer time-outs | Not built. An unbounded queue outgrows any of them. |
| A fixed number of requests under way | Not built. A wave on mirrors needs about a hundred for each core, and a busy grown log under ten. |
| A flag by which a phone says that its call has begun | Not needed. Only a call's first request to a log searches for the seal or checks the log's records as an owner, so the server can tell, for old phones too. |
| **A gate whose places follow the time that requests take, with later rounds first** | Kept (78fc77e2 and 09320ac9). |

Each request that ends moves the number of places by up to a half, towards a mean of 500 ms. The number grows only while requests wait. We have no figure for the bound or for the order of rounds alone.

## What it gains

Each cell has the calls finished a second, in successive periods of ten seconds. The rows of each pair ran one after the other, except where noted.

| Offered | No gate | With the gate | Calls that replicas repeated |
| --- | --- | --- | --- |
| 100 | 81, 65, 57, 18, 1 | 58, 78, 78, 78, 77 (a first form, ten minutes later) | 4,210 and 5 |
| 100 | 46, 41, 59, 62 | 60, 78, 95, 85 | 2,497 and 2 |
| 100 | 83, 89, 84, 65, 50 | 68, 67, 75, 69, 68 | 1,199 and 2 |
| 250 | 10, 57, 25; earlier 7, 11, 16, 6 | 33, 50, 55 | 2,324 and 46 |
| 100, with a sync every 2 s | 82, 67, 89, 77; 29, 9, 1, 1; 44, 32, 36, 7 | 36, 40, 40; 46, 43, 52, 39; 42, 37, 61, 40 (the first form, later) | 2,261 to 3,521, and 8 to 44 |

**Just over capacity, a run with no gate may last a minute before it falls, and can be ahead until then.** No run with the gate fell. A last one offered 150 a second for 15 s, and all 2,231 calls finished, at a p99 of 19 s and with no violation.

## What it costs, and what we changed on the way

The first form waited 1.5 s for a place. An existing test failed, which wants a backlog told within a second that the voters are stuck. We then tried 400 ms, and a small wave took twice as long, since each refusal sends a phone away for over 2 s.
So a request now waits up to 1.6 s, and gives up after 400 ms in which nobody has passed. The two earlier forms differed only in that wait, and have no commits of their own.

| A wave on four lookup servers, one run each | No gate | A wait of 400 ms | The kept wait |
| --- | ---: | ---: | ---: |
| 4,000 sleepers, 1,500 at a time: seconds, and calls repeated | 5.0; 8 | 11.0; 1,007 | 6.2; 199 |
| 6,000 sleepers, 1,000 at a time | 7.2; 0 | | 7.8; 0 |

So a wave may lose about a second while the gates widen. We have not run a long one.

A review found two flaws, on a simulated core.

- Two tokens with slow requests took every place, and 560 of 600 other phones were refused. Tokens that already have a place now share half of them, and none is refused. Eight such tokens can still fill the narrowest gate. Phones that share one lookup token, as the drill's do, get half of the places for their contacts.
- **The gate takes any slowness for load.** With requests of 600 ms on an idle cluster, as from distant peers or a cold disk, it narrowed to four places and refused 393 of 600. We doubled its least width, to four places for each core and eight in all. That does not cure it.

## Long requests still keep their place

[That change](long-requests-keep-their-place.md) had shown no gain on real machines, so we timed it against a build without 1f5da90c and 330365c2. The runs alternated, with 100 calls offered and a sync every 2 s.

| | Without it | With it |
| --- | --- | --- |
| Calls finished in 40 s, with no gate | 490, 700, 770 | 3,150, 400, 1,190 |
| Calls finished in 30 s, with the gate's first form | 1,090, 1,120, 1,350 | 1,160, 1,410, 1,400 |
| Syncs and calls missed in all six runs | 17 | 3 |
| Lookups missed in all six | 18 | 195 |

It was ahead in five pairs of six, so we kept it. The margins with the gate are within this machine's noise. Of its missed lookups, 178 were in two runs with no gate that were collapsing.

## What is left

1. **The eighth must run again.** If a call there takes more than the time that lookups leave, some phones will still be refused, though the rest should finish.
2. A page for a very busy account needs up to 255 earlier tops. On a cold disk it may outlast a keeper's 3 s by itself, and hold up the calls that share its batch. Shorter pages would be the cure.
3. Voters that answer phones keep no file of tops, as lookup cells do.
4. Keepers still work on for a caller that has given up.
5. We did not reach the cost of a lookup, which stays at 0.44 of a4ed8516's.
