# A whole tier dropped its tops at one head

**Found** by a model that reviewed the design. The simulation showed both causes.

**How it showed.** All four replicas built their tops again as a log reached 520 labels. An import's epoch cost both replicas of a small cell theirs. Lookups gather meanwhile, and nothing is borrowed.

**Cause.** A top's depth followed the count of versions, which all replicas share. And an epoch with too many leaves to list was answered by a build.
A keeper also gave that refusal to any caller who had joined a smaller replica's request.

**Fix.** Each entrance deepens its top only once the log has outgrown it by a factor of its own, from 1 to 2. All still come to the same depth. A large epoch is followed by its subtrees' values, whose size is bounded, and the top stays.
A caller that meets another's limit asks again with its own. No test shows that race.

**Cost.** While the log doubles, keepers encode each epoch at two depths. A large epoch still patches no trail, so the caches fill again after it, as they did after the build.

**Tests.** `TestALookupCellsReplicasDeepenTheirTopsInTurn` and `TestAnEpochThatIsTooLargeToListCostsNoReplicaItsTop`. Both fail without the fix.
