# What we ran after the fixes to leases

These runs cover [thawed voters](bugs/thawed-voters-outvoted-the-phones-clock.md), [removed servers](bugs/a-reseed-forgot-a-removed-server.md), [replaced replicas](bugs/a-replaced-replica-ran-on-unseen.md),
[resignations](bugs/a-stopped-server-held-up-the-next-move.md) and [pipelines](bugs/one-labels-refusal-ended-a-pipeline.md).

## Two tests that passed by luck

The fixes changed the order of the simulation's events, and two older tests then failed for no fault of the servers. Each change has a commit of its own.

| Test | What was wrong | Change |
| --- | --- | --- |
| `TestLookupServersGatherFromEachOtherWhileAnyKeeperIsUp` | The simulated phone gave up after 2 s, just when a server gives up on a dark holder. Without our fixes it failed in 9 of 24 seeds. | Its phones wait 5 s, as real ones do for a batch. |
| `TestAReseedSignsAgainAHeadThatOnlyAWitnessStillHas` | Its set-up dropped the requests of the one replica that it meant to feed. It failed in 2 of 30 seeds. | That replica may ask. All 30 pass. |

## Seeds

`TestReplacedFrozenSeeds` passed 1,000 fresh seeds from 7910000.
