# What we ran after the fixes to leases

These runs cover [thawed voters](bugs/thawed-voters-outvoted-the-phones-clock.md), [removed servers](bugs/a-reseed-forgot-a-removed-server.md), [replaced replicas](bugs/a-replaced-replica-ran-on-unseen.md),
[resignations](bugs/a-stopped-server-held-up-the-next-move.md) and [pipelines](bugs/one-labels-refusal-ended-a-pipeline.md).

## Two tests that passed by luck

The fixes changed the order of the simulation's events, and two older tests then failed for no fault of the servers. Each change has a commit of its own.

| Test | What was wrong | Change |
| --- | --- | --- |
| `TestLookupServersGatherFromEachOtherWhileAnyKeeperIsUp` | The simulated phone gave up after 2 s, just when a server gives up on a dark holder. Without our fixes it failed in 9 of 24 seeds. | Its phones wait 5 s for a batch, as real ones do. We first gave every read that long, which the second reader found looser than needed. |
| `TestAReseedSignsAgainAHeadThatOnlyAWitnessStillHas` | Its set-up dropped the requests of the one replica that it meant to feed. It failed in 2 of 30 seeds. | That replica may ask. All 30 pass. |

`TestASealedLogsReplacedReplicaShowsNoErasedValue` now also drops the call by which its replica would learn that it must exit, so that it is still there to be asked.

## Seeds

No seed failed.

| Fresh seeds | Tests | Code |
| --- | --- | --- |
| 1,000 from 7910000 | `TestReplacedFrozenSeeds`, `TestRemovedAndReseededSeeds` | The first fixes |
| 200 from 7910000 | `TestFrozenSeeds`, `TestSeeds` | The same |
| 100 from 7910000 | `TestThawedSeeds`, `TestLeaderlessSeeds`, `TestCloneSeeds`, `TestReshardSeeds` | The same |
| 100 from 7920000 | `TestWitnessSeeds`, `TestSignerSeeds`, `TestErasureSeeds` | With [the trim in a stall](bugs/a-stalled-sequencer-kept-an-erased-value.md) |
| 50 from 7930000 | `TestCloneSeeds`, `TestRemovedAndReseededSeeds`, `TestReplacedFrozenSeeds` | With "Name each renewal's process, and stop a replaced replica that boots again" |

Seed 0 catches each of the planted bugs `outvoted-phone` and `forgotten-server`.

## Cases

suspects/01, 02, 04 and 07 and cells/02 pass unchanged, and so do their controls. So do suspects/01 with `SOLE=1`, suspects/02 with `IN_REACH=1`, and both variants of cells/02. In suspects/07, 9 and 16 of 900 lookups failed in two runs.

Of the earlier cases, admitted/13 and 16, edge/01, ledger/08, quorum/01, 02 and 04, record/04 and 93, serving/07 and storage/04 pass. signers/03 fails, and is among the known issues as it was.

We ran no drill and no benchmark, so the fixes' cost under load is not measured.

## The tester's review

A tester who wrote none of this, a model, tried the first fixes on real processes. It found five bugs, which are fixed and told in the entries above. The old cases passed, and thawed voters gave no stale key to `lookup`, `update`, `monitor`, `diff` or `publish`.

One run of the promises' checker passed. Three others printed `FAIL` with no wrong answer and no lost update. Two of those were rolls that broke only the checker's rules for backups and erasures. The tester put that down to the checker's taking the
earlier release for 0.6.1, and did not confirm it.

It left two leads, which we have not tried:

- A name server that flaps between two live machines might make the replacement exit for good.
- A pipeline that reaches a cut-off server with no edge in between now stays on it for a whole lease.
