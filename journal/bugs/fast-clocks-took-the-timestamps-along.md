# Fast clocks at the sequencers took the timestamps along

K52, class 2, a stated limit of 0.6.0 that a reader, a model, listed as avoidable. Most sequencers restart with clocks five hours ahead. The log dates a head so, and phones refuse it for five hours, however soon the clocks are set right.

**Cause.** After a cold start the sequencers had only their own clocks, and fast clocks look like a long outage.

**Fix.** One rule covers every leap, at a cold start or not. The leader asks the voters and witnesses, and goes no further than half of those that answer. It stops waiting once most of all have said the same, so one dead node costs no time.
If none answers, it ends no epoch, which no cell could have voted on. A node of 0.6.0 has no say, so a roll behaves as 0.6.0 did until voters are upgraded.

**Not chosen.**

- Waiting for the operator's word would stop every log that was down for a while, at the worst time, and `up` would have to give that word blindly.
- The latest of the other clocks fails where one voter shares a machine with a sequencer.

**Safety.** The rule only lowers a timestamp, never below the one that the leader's uptime gives, and the log could already have that one. A timestamp that is behind makes the fence wait longer and a lease end sooner.

**Tests.** `TestALogThatStartedUnderFastClocksReturnsToTheTrueTime`, which was an expected failure, and the two after it.

**Cost.** One round of calls at a leap. If most of the other clocks are behind after an outage, the heads stay old until they are set, which then takes effect at once. That includes the only voter of a log without witnesses.
We prefer that to an error that nothing can undo.

**What remains.** With most of all the log's clocks ahead, every node sees just what it would after an outage.

**A fault of the first try.** It went by half of those that answered. The quorum's tester, a model, showed that one fast voter then prevailed while a right one restarted. Once any clock is behind, half of all must now agree: `TestAVotersAbsenceLetsNoFastClockPrevail`.

That tester also guessed that the time still leapt if only fast clocks answered. It did, by five hours, when two voters of three paused together: `TestTheOnlyVoterThatAnswersSecondsNoLeap`.
Agreement by under half of all now counts only if most cells have answered, without which no head could be signed anyway. The same test showed a head dated 0.8 s ahead, by a reading that came late. A reading now has its delay taken off.
