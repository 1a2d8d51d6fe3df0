# Reviewing handovers, hedges and shedding

A model that wrote none of these changes read them and tried to break them. It found one fault, which is mended, and no wrong answer.

## Starved leaders (4a7486e3, 2c259326, 4dab4cb2)

**A starved leader handed over to any prompt follower, whether or not that could lead.** The heir then gave the lead back for want of cells or witnesses, and so on for ever.
We starved the leader for five simulated minutes.

| The prompt sequencers are cut off from | Elections | Time in gaps of over 3 s between heads | Both, since 4dab4cb2 |
| --- | --- | --- | --- |
| Nothing | 1 | None | 1, none |
| The replicas | 10 | 51 s | 0, none |
| The witnesses | 10 | 32 s | 0, none |

If the cut-off sequencer leads at first, there is now one election and a gap of 5 to 6 s, where there were eleven elections.

On real processes, a leader that was stopped for 200 ms in every 210 handed over once. With all three stopped like that for 12 s, none did.
`make test-upgrade` from a4ed8516 passed at 47446743, which is before 4dab4cb2. That commit changes no message.

Two things remain, by reading. A follower hears only the leader's condition, so if every follower is starved and the leader is not, the leader sends the whole feed.
And a leader checks for the operator's word when it asks who is fit, up to 3 s before it hands over. A word given between the two must be given again.

d0318eb3 is as strict as before. It adds a cleanup, which runs after every assertion.

## Hedged updates (747c7ae4, 4d22c43c)

An update goes to a second cell only if it has a nonce, and the replicas of a4ed8516 derive their openings from that too. The leader admits one write for a version, and the other replica knows it by its opening.
A refusal by one replica can hide a save by the other. That is harmless, since the client takes every refusal as leaving the outcome in doubt, except `forbidden` and `too large`.

| Trial | Result |
| --- | --- |
| Seeds 90,900,000 to 90,900,011: replicas stalled in turn, and three in ten of the votes, submissions and forwarded requests were up to 1.8 s late. | 1,728 updates. Each got the next version, and none a conflict. |
| Real processes: eight phones updated throughout the stalls above, and five stops of a voter for 2.5 s each. | 365 updates, with the same result. |

## The pulled share (ea952833)

Every path to `absorb` passes the share of the request that fetched the feed. `borrowHead` passes none, but takes only heads. `TestChangingShareSeeds` passed seeds 90,900,100 to 90,900,103.

## Shedding (8f139746)

A flood can now end its own shedding by leaving its queue empty for over 20 ms. We sent bursts of 300 ms at five times a simulated core's capacity, for 4 s, beside another token's lookups and some updates.

| Gap after the queue has drained | Answered | Refused by `Screen` | Refused after queueing | Longest queue | Slowest lookup of the other token |
| --- | --- | --- | --- | --- | --- |
| 15 ms | 19,200 | 75,911 | 2,389 | 2,513 | 0.4 ms |
| 21 ms | 19,192 | 48,248 | 30,060 | 2,517 | 0.4 ms |
| 60 ms | 16,198 | 40,855 | 25,447 | 2,513 | 0.4 ms |

So such a flood fills its queue again at each burst, and over a third of its refusals become the dearer kind. The queue grows no longer, and nobody else was refused.
The simulation charges nothing for a refusal, so it does not show that cost. We changed nothing.

## Precomputations that wait for syncs (3580f6c6)

A sync waits only while no core is idle, so standing back wastes at most the 2 ms between two looks. These are the turns of precomputation in 4 s on four simulated cores, with syncs in sixteen pieces.

| The syncs' share of the cores | Without standing back | With it |
| --- | --- | --- |
| 5% | 6,048 | 6,064 |
| 50% | 3,168 | 3,168 |
| 80% | 1,296 | 1,248 |
| 120% | 1,296 | 288 |

Only syncs that need more than the whole replica slow a move, and half as many of them are then refused.

`drill move --scale 0.0015 --lookup-servers 0 --replicas 1 --syncs 5` sends the replicas a quarter of the full size's syncs. On four cores its move took 47.3 and 46.8 s with the change, and 46.6 and 46.8 s without.
The drill of 46.8 s with the change was interrupted after its move. Times that agree so closely may be set by the fence's climb, and not by the processors, so this rules out only a large loss.
