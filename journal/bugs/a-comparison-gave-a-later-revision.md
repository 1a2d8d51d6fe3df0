# A comparison gave a later revision

Found by a tester's checker, a model's, under load.

**How it showed.** While revision 5 was being published, `/v1/compare` called revision 4's value `same`, and gave the revision 5. About 4% of the results beside publishing were torn so.

**Cause.** A replica applies a row before its head is signed, and keeps only the latest revision. The comparison read the value at the signed head, and ignored the size from which the revision holds.

**Fix.** Such a label's outcome is `retry`, as it already was while an erasure awaits its head. Publishing and importing had that test already.

**Test.** `TestAComparisonGivesTheRevisionOfTheVersionThatItRead` failed before the fix. The tester's script and its control pass.

**Cost.** A comparison that meets a row in flight must be sent again, which `keyferry diff` does by itself.
