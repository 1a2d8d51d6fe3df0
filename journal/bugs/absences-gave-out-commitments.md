# Absences gave out commitments

**Found** by a tester, a model: edge/15 (in part). A limited token collected commitments from made-up reserved labels, and so learned which accounts exist.

**Cause.** A proof of absence shows a neighbour's commitment.

**Fix.** Such tokens get absences only for reserved labels that phones need. Their own and listed labels still show a few neighbours. Charging wrong guesses and a stronger proof were not tried, for lack of time.

**Test:** TestALimitedTokenGetsNoProofAboutAMadeUpReservedLabel. No new test was run against the code without the fix.

**Cost,** not measured. Edges pass such searches on with the phone's token. The branch for a split list of doubts was not run.
