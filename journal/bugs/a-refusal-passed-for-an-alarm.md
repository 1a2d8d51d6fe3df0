# A proxy's refusal passed for an alarm

Class 1. **Found** by a tester, a model, on real processes.

**How it showed.** A proxy answered a `sync` with refusals whose code was `misbehaved` or `conflict`. JavaScript threw a proven
`MisbehaviorError`, or a `ConflictError` with no winner.

**Cause.** Only an HTTP refusal had its code checked, and the wrappers chose an error's kind by that code. A pipeline's refusals had the same gap.

**Fix.** The client takes any code that no replica sends for an outage, from a batch or from any transport. The wrappers go by the error's type.

**Tests.** `TestNoRefusalPassesForAVerdictOfTheDevices`, which fails without the fix, and two more rows in the wrappers' `TestEachErrorHasItsKind`.
