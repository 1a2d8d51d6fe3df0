# Followers that refilled together took a voter past its memory

**Found** by a tester, a model, on real processes. It is only partly mended.

**How it showed.** Twelve followers with empty disks took voters with 128 MiB of `memory` to between 162 and 248 MiB.

**Cause.** Nothing bounded the feeds that a replica read and encoded for its peers.

**Fix.** A store makes one feed at a time. A caller waits a second for its turn, and is then refused as busy, which callers of 0.7.0 also wait out.

| The turn covers | The voter's peak, MiB |
| --- | --- |
| Nothing | 162 |
| Reading, which was enough for the unit test | 168 and 147 |
| Reading and encoding | 139, 137 and 144 |

**What is left.** A heap profile shows three encoded feeds of 16 MiB, each with one epoch of an import, which we take to be waiting to be sent. Holding the turn until then would let one slow link stop every other follower.

**Test.** `TestADonorMakesOnlyAFewFeedsAtOnce`.
