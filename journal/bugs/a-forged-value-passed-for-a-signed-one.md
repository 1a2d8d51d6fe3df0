# A forged value passed for a signed one

Found by a tester of 0.6.0, a model, as vault/14.

**How it showed.** A value that was replaced in a backup passed `backup check`, and a recovery served it.

**Cause.** Values were tied to leaves by an unkeyed exclusive or, which a forger can cancel. A replica's folder was not tied to its leaves at all.

**Fix.** Before any copy, the leaves as of the end must give the signed root, and the versions must be those leaves. The sets are compared by sums of a hash whose key each process draws. A version that does not open must prove its search key.

**Test.** `TestNoForgeryPassesForWhatTheHeadSigns`. The outside script now passes too early, since its `backup.json` is refused as misformatted. A reviewer's copy of it gets past that, and passes too.

**Cost.** One more pass over each log, with two hashes for each version and one VRF check for each erased one. It was not timed.

**What is left.** No head signs a revision. So whoever can write to a backup can still change one, which a row can then overrule.
