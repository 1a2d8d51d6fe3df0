# A witness fell two heads behind beside dark cells

Found by `TestAWitnessKeepsUpBesideDarkCells`, once an unrelated change had shuffled its schedule. One seed of 14 failed, and it was the test's own.

**Cause.** A witness takes a detour to an untried replica every few calls, and meant to begin each just after a head. But a replica holds a question for less than a period, so an empty answer could use up the count, and a silence of 1.5 s then spanned two heads.
Our first guess, the pause between calls, was wrong: a trace of the calls showed this.

**Fix.** After an empty answer, the detour waits for the next head, or for a period. The test is unchanged, and passes on all 14 seeds.

**Cost.** A witness stays up to one period longer with a replica that has stalled.
