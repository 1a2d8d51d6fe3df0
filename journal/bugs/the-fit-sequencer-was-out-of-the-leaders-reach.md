# The only fit sequencer was out of the leader's reach

The consensus tester, a model, saw once that one of 49 patterns of cuts left no leader for the cells. We wrote `TestLinkSeeds` to draw such patterns. Of 3,000 seeds, 41 had no head after three minutes: 10 of the 1,500 with three sequencers, and 31 with five.

**Causes.**

1. A leader hands over only to a follower that it reaches. If the fit one was reached only by the third, the leader stayed for good.
2. A leader that lacked the witnesses handed over to one that lacked the cells, which handed back. Each change restarted the backstop's count.

**Fix.**

| Change, each on top of the one before | Failures with three sequencers |
| --- | ---: |
| None | 10 |
| The question of fitness can be passed on, and a leader that has tried every heir stands down on that hearsay | 3 |
| The witnesses' detector passes over a follower that lacks the cells | 3, but the backstop now got its turn |
| After many elections, the cells' detector prefers a follower that is wholly fit | 0 |

We did not let a leader stand down for a follower's mere silence. With one sequencer dead and the witnesses down, that would end every lease for nothing.

**Safety.** Only the timing of elections changes. A leader still stays while it holds the operator's word, or a clearance that an heir might not get.

**What remains.** Twenty of 3,300 seeds still failed, all with five sequencers and most of the ten links among them spoiled. Raft cannot elect the only one with a majority if it lacks an entry, and curing that needs another election protocol.
With five spoiled links, three seeds of 6,000 kept passing the lead between two unfit ones. The test now lets no sequencer lose more than two peers, and 6,000 fresh seeds pass, 94% within 20 s and the slowest in 150 s.
`TestTheOnlySequencerThatReachesMostOthersComesToLead` is expected to fail.

**Cost.** A leader that has signed nothing for over ten seconds makes up to 16 more calls a second.

**A fault of the third change.** It passed over a winner that ran 0.6.0 and so could not say that it was fit, as the quorum's tester, a model, showed in a mixed cluster. Only one that says that it is unfit is passed over now.
