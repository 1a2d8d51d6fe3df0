# A small lookup server outgrew its memory on a long log

Class 2, in 0.4.0 too. The helper for servers, a model, met it in a heap profile from [the scale model](overloads-that-fed-themselves.md).

**How it showed.** `keyferry-fleet drill steady --scale 0.0005 --heads 1000000 --memory 128MiB`, with one lookup server a log. The server had 143 MiB that the system could not take back, so Helm's limit would have killed it at each start.
Outside a container it collected garbage without a pause. The manual tells operators to add 2.3 GB for a lookup server, but it allows 64 MiB.

**Cause.** Every server kept the last 524,288 entries of the log tree, and up to twice as many between trims. That is 57 to 110 MB, and no budget counted it. A large server has it out of the collector's room.

**Fix.** A store keeps one entry for each 2 KiB of its budget, up to that number. At worst that takes a tenth of the node's memory, where the room is an eighth. Its past is renewed within half of that span, as before. Nothing changes from 2 GiB up, which is the default.

| With 128 MiB, one run each | Memory that cannot be taken back | Processor time in 20 s, at 100 lookups a second |
| --- | ---: | ---: |
| 0.4.0 | 160 MiB | 1.2 s |
| Before | 143 MiB | 6.9 s |
| After | 110 MiB | 1.2 s |

**Not chosen.** Counting the entries in the budget would make such a server drop its data, but one that has done so keeps them too. A higher least `memory` would refuse cluster files that work today.

**Tests.** `TestASmallStoreKeepsAShortLogTree` fails without it. `TestASmallLookupServerAnswersHeadsOlderThanItKeeps` fails, with proofs that do not verify, if the server takes itself to reach further than it does.
A real server of 64 MiB, with a period of 10 ms, ran through 31,698 heads, one trim and three renewals of its past. No answer was wrong. It missed one lookup of 21,092, in ten seconds in which updates too took 2.7 s, on a busy machine.
Its peak was 93 MiB with its program and its mapped files, and we did not measure it without those.

The helper for the client, a model, read every user of the log tree and found no fault. It noted that an auditor's head from before the span is refused as "not the auditor's signature". The server then relays, so only the words are wrong.

**Cost.** With 128 MiB a server proves from memory only heads of the last nine hours, and older ones from its files or through a replica. It builds its past again every four and a half hours.

**The fix brought a bug** (lanes/01, class 2, in no release). The tester of lanes, a model, stopped an auditor for 17,000 heads, far within `max_auditor_lag`. A server of 64 MiB then never became ready, since it needs the auditor's entry among those that it keeps.
Behind the chart's Service that is an outage of the whole log. Author and reviewer had both taken it for relaying, and missed the readiness. The span now covers the greatest lag as well, up to what it was before.
`TestASmallLookupServerIsReadyWhileTheAuditorIsWithinItsLag` fails without that. With the default lag and period, an audited log's server so keeps at least 90,000 entries. We calculate 36 MB at worst, which is more than the collector's room below 300 MiB, and a third of 0.4.0's.
The tester's script passes. A reviewer, a model, read that heads which come faster than the period, as in a seal's padding, could still use up the margin of 4,096. Nobody has run that.

**What is left.** The answers about reserved labels, at most 16 MiB, and the tops that edge servers fetch are bounded but in no budget either. They came to 33 MiB in the model's wave. We have not run a wave against a full server of under 256 MiB, whose room is less than that.
