# For five seconds after a seal, each lookup cost two searches

**Found** by the load tester, a model: load/03, which is K7. Busy servers refused up to half of all lookups for five seconds, with or without a wave.

**Cause.** During `seal.RecordTime` the old log still proves tombstones. Its replies said that it was sealed, so each phone searched for the seal as well. Edges could have answered those searches, but the seal's source was bulk work, which a full server puts last.

**Fix.** A holder leaves the hint out of a tombstone that it gives to a crossing phone. That is safe: the hint is unsigned, so no check rests on it, and a tombstone sends the phone to the next log at any head. Every other answer keeps the hint. The source is served as urgently as a top.

**Test.** `TestATombstoneThatIsGivenToACrossingPhoneHasNoHintOfTheSeal` failed without the fix. The case passed once on four cores, with no miss among 70,000, though the mean wait reached 197 ms. This has not run on separate machines.

**Cost.** A phone that looks a label up in those five seconds learns of the seal at its next lookup.
