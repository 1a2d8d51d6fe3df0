# `init` understated the room for uneven partitions

**Found by** the store's tester, a model, who saw reshardings stick with the least room that `init` accepted. A fixer, also a model, [met it once](giving-up-partitions-needed-room.md) too.

**How it showed.** We gave simulated cells of 2 to 8 partitions of large values the least room that passed. In 3 of 60 seeds a replica then waited for room, out of service.

**Cause.** The estimate took all partitions to be alike, so a trade of one for another needed next to nothing. It also left out the second file that a sweep of a copied shard writes.

**Fix.** `init` first asks the cell's replicas how large each partition's files are, and passes that on. The estimate also adds the replica's largest shard. We made both changes at once, so we do not know which of them those seeds needed.

**Test.** `TestTheLeastRoomThatInitAcceptsIsEnoughForUnevenPartitions` has the three seeds. None of 200 now sticks.

**What is left.** It is still an estimate. It cannot know of later writes, of a gained partition's unsaved changes, or of the sizes at a replica that is silent or runs 0.6.0.

**Cost.** One more call to each replica of the cell. `init` asks for up to one shard more, about 500 MB.
