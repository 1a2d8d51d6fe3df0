# For five seconds after a seal, each lookup cost two searches

**Found** by the load tester, a model: load/03, which is K7. Busy servers refused up to half of all lookups for five seconds, with or without a wave.

**Cause.** During `seal.RecordTime` the old log still proves tombstones. Its replies said that it was sealed, so each phone searched for the seal as well. Edges could have answered those searches, but the seal's source was bulk work, which a full server puts last.

**Fix.** A holder leaves the hint out of a tombstone that it gives to a crossing phone. That is safe: the hint is unsigned, so no check rests on it, and a tombstone sends the phone to the next log at any head. Every other answer keeps the hint. The source is served as urgently as a top.

**Test.** `TestATombstoneThatIsGivenToACrossingPhoneHasNoHintOfTheSeal` failed without the fix. The case passed once on four cores, with no miss among 70,000, though the mean wait reached 197 ms. This has not run on separate machines.

**Cost.** A phone that looks a label up in those five seconds learns of the seal at its next lookup.

## It is only partly fixed

Run again later, **the case failed three times of three,** with 3,873 to 6,209 of 70,000 lookups missed, and 30% in the worst second. One of those runs was of ab689a6d, so no later change caused it. They had reserved cores, on a machine whose others were full.

The old log's searches no longer rise. But with a tenth to spare, the servers answered 5 to 20% fewer searches in those seconds, and their queues had begun to grow during the seal itself.
In a run in which the case's gauge happened to give them 0.77 of a core in place of 0.64, and one sleeper returned, nothing was refused.
One profile of 4 s put the further time in proofs of the past, which is probably daily monitors closing the log, and in VRF proofs. The seal's source also took a third of a core for a second.

Lookups get much cheaper once `RecordTime` ends. Servers and edges could end it as soon as they see the next log's record, which takes a second or two. That was not built.
