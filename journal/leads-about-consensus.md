# Leads about consensus

| Lead | Outcome |
| --- | --- |
| One of 49 patterns of cuts left no leader for the cells | We lack that pattern, but seeds found [others](bugs/the-fit-sequencer-was-out-of-the-leaders-reach.md). |
| K66, and a leader of five with a throttled link that stayed | Both fit [a bug that fresh seeds showed](bugs/a-quick-round-saved-a-stalling-leader.md). We cannot prove that it was their cause. |
| The backstop's probes allow only 300 ms | Ruled out at the supported 250 ms, with handshakes: `TestALeaderThatGetsNoBallotsHandsOverAtTheGreatestDistance`. |
| Movers share a hold if they outnumber the partitions | They do, and the sound one's reports let the fence on. Thirty seeds, each with one of three movers cut off, all finished in time. One for each mover is now a test. |
| K26: if a cell fails while another lags, heads wait for the slow one | Reproduced in simulated time, and stays: `TestHeadsGoOnIfACellFailsWhileAnotherLagsAMove`. A head needs two cells that have applied it. The only cure is to slow the move to the slowest cell, [which cost five sixths of its pace](a-move-beside-a-slow-machine.md). |
| K60: a cold start waited for cells that were copying | Reproduced in simulated time, and stays: `TestAColdStartDoesNotWaitForAWidenedCellBesideAnEmptiedOne`. Either cell alone causes no wait. With both, some partition is at its listed holder in only one cell, which cannot rule out a restore. Counting its former holder needs [a new argument](votes-on-a-moving-partition.md), and we built none. |
| K63: `not-leader` at a seal, at a load of 600 | Not reproduced by pausing either log's leader, or cutting its power, at each half second of a seal: `TestASealOutlastsTheLossOfEitherLeaderAtAnyStep`. By reading, it takes ten seconds with no leader, and the command can be run again. The failure beside a silent name server [was a bug](bugs/commands-gave-up-before-a-name-resolved.md). |
| K29 | Both halves were bugs: [the certificates](bugs/a-clock-past-its-certificate.md) and [the delayed message](bugs/a-paused-sequencer-confirmed-its-slow-clock.md). |
| A distant sequencer may never try its longest survey, if those attempts fail at the check of its address | Not reproduced in 39 simulated timings, with calls back of 1 to 2.8 s, round trips of up to 250 ms, and a peer that took 3 s to answer. It started within the minute in each. |
| The sequencers' fault tests have few seeds each | We ran each on 100. One failed: in `TestSlowVotersCauseNoChangeOfLeader/23` the voters were so slow that no head came for over ten seconds, and the backstop passed the lead on once. It needs no cause, by design, so that election is its cost. The test is unchanged. |
