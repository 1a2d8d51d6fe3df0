# One revision blocked a label

**Found** by a tester, a model: admitted/01, K45. One row with the greatest revision made all later rows stale, unseen.

**Cause.** Nothing lowered a revision, and stale rows were only counted.

**Fix.** Stale rows are listed with `overrule`, which names version and revision. A row with that as `replaces` always adds a version, so it matches once. The exit code for stale rows stays 0, since only the source can tell them from late ones.

**Test:** TestARowThatNamesAWrongRevisionOverrulesItOnce. It fails with the fix taken out.

**Cost,** not measured. An optional trailer in `RowBatch`. A replica of 0.6.0 ignores it, which the publisher reports as `retry`. We saw that with a replica that was patched to ignore it.

**The clients' tester, a model, found a gap.** A row whose revision the label had with another value was `invalid` with no `overrule`, though the manual says to use that. It now has one, at no cost.
`TestARowWhoseRevisionHasAnotherValueIsToldHowToOverruleIt` failed before.
