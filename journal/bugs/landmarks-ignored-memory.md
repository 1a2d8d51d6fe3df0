# An edge server's `Memory` did not bound its landmarks

**Class 3.** Case `connectors/10`, found by the connectors tester, a model.

**How it showed.** A pipeline with a `Memory` of 8 MiB kept over 50 MiB after returning phones had closed a sealed log through it.

**Cause.** Landmarks were added after tops, with a limit of their own: 160 of 1 MiB each.

**Fix.** They get a quarter of `Memory` at most, and the tops count that share as taken.

**Test.** `TestLandmarksCountTowardsMemory`.

**Cost.** Below 640 MiB an edge keeps fewer landmarks, so closing takes more bytes. At the default, tops stop deepening at 864 MiB. Not measured.

**What lost.** Handing the tops a smaller `Memory` was the first try. Their greatest depth is its logarithm, rounded down, so at the default and at the advised 4 GiB that took a whole level from each.
