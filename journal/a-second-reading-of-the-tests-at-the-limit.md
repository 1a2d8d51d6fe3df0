# A second reading of the tests at the limit

A model that wrote none of them read the changes to existing tests, fixtures, simulated operators and drills in `7a00dcaa..57a2b7ec`.
One test was deleted, and none is newly skipped. No weakening hides an unrecorded regression, but two stand for real costs.
The verdicts come from reading. Only the tests that were tightened again were run, and no seeds or drills.

| Change | Verdict | Why |
| --- | --- | --- |
| 8a534526, `TestOneBadReplicaCostsALookupLittle` | **Weaker**, and partly restored | Any one lookup could take 2.1 s. Now only the first can. The old limit of 100 ms cannot pass: see below. |
| bf9ea078, `rpc/spill_test.go` deleted | **Weaker**, with its mechanism | Nothing spills now. `TestLookupsStayWithHoldersThatAreAllSlow` and `relay/absence_test.go` cover slow and absent servers. See below. |
| a9aa2f49, the recovery's new last question (not named) | **Weaker**, and restored | It shares its advice with earlier refusals, so unchanged tests that matched only those words could pass without their guards. `refuses` now rejects it unless a test names it. The earlier guards all still fire, but for the one that became this question. |
| a9aa2f49, two tests of the command | As strict | They give the `--head` that is asked for, and fail if none is. |
| 3303165c, the operator names a log's end | As strict in its checks | It does so only under the waiver, and when asked. Stories with no witnesses now take the path of a named head, so fewer cover an end that nobody chose. |
| 50d07e54, an erasure is repeated | Slightly weaker, and rightly | Once, only for `Unavailable`, and only before a new cluster's keepers have asked each other. The repeat must succeed. |
| 1c0aa3d0, erasures read the record first | As strict | The command does that. Two stories take a new reference, so that their second erasure is still no repeat. |
| d702442b, stalled erasures and stale folders | Stricter | More faults and one more check. It reshuffles the seeds. |
| a4335ed4, held searches | A changed rule, as strict | Both orders are still checked. Two new tests check a stall and a lasting excess. |
| d05683bc, a resignation beside a successor | As strict | The dropped question keeps the original running, which the story needs. `lookout_test.go` checks its exit. |
| c2874aab, the search's story | Stricter | The judge is silent only between the new moves `venture` and `unexpect`. It has a new rule, and two more planted bugs. |
| c4fd53fc, the outbox | As strict | `--phones-never-write` is the laxer setting, and the revocation must still hold. A new test covers the default. |
| 11325262, a lost replica | Same limit, narrower claim | It holds for the cuts that `init` now makes. Cells with even cuts still fail it, and no test marks that. |
| 970b2c69, `TestNoAccountStaysFrozenAfterMostVotersRestartInAMove` | Stricter | The old story is the first of three. |
| 37815346, `expectAMoveToWaitFor` | As strict | `Percent: 100` is the default, and lifts the stop of an earlier pace. |
| 8f9f99cc, phones' budgets | Stricter | Phones repeat more. `drill overload` keeps its load. Other drills compare with 0.7.0 only under `--shared-budget`. |
| b5bdeea3, 1b3b4506, the drill at the limit | Stricter on the whole | Lower shares and more rules. But leases of 30 s cover less of expiry than those of 6 s, and the strikes wait out the move's standstill. The mode is new. |
| 3e8b5bf5, a cut Sync (not named) | As strict | The same cut at 240 kB. Its link reports progress, as a real one does. |
| 20e34626, the donor's feeds (not named) | As strict | It ends sooner, and still fails if all 32 read at once. |
| Tests moved out of `erasure_open_test.go` and `recovery_open_test.go` (not named) | Stricter | All three keep their names, and have more stories. |
| The other removed `knownbug.Expect` marks | As strict, or stricter | No limit or load was eased with them. |
| 86490214, and fixtures that follow a signature, a format or a planted line | As strict | No check changed. |

## The two costs

- A phone that the log has not answered within the last second waits one to two seconds after one overloaded replica's refusal, even if the others have room.
  The test shows that once, since it looks up every 100 ms. A real phone is usually that idle. In return a refused lookup makes two tries, and not up to 15.
- Lookups stay with holders that all answer slowly, even while the next tier is quick. The deleted test required the opposite. [One hop](one-hop.md) has the reasons.

## Later changes

Another model read the changes after 57a2b7ec, and ran nothing.

| Test | Verdict |
| --- | --- |
| The planted bug `unrecorded-voters`, which now also gets past the forewarning | As strict |
| The crowd of handshakes, on one thread | As strict, but for parallel interleavings |
| `TestOnlyBulkCallsOutlastTheirLimitOnAFullLink` | Weaker, since any call may be repeated once. That now needs a time-out, but the repeats are still not counted. |
| `TestOneBadReplicaCostsALookupLittle` | It counted the first lookup as a quick one in the 90th percentile, and no longer does. |

That last test then failed about one run in 1,000, with or without that change. The first reader's bound of 2 s and three round trips was one trip short of the longest jitter and a lookup's four trips.
It now allows four, which is still under its author's 2.1 s, and passed 32,000 runs. Nobody else has read that correction.
