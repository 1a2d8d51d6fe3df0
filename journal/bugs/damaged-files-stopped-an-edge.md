# A damaged file stopped an edge, or kept its certificate out

**Found** by the clients' tester, a model. One flipped bit in `servers.json` kept an edge from starting. While `edge.json` was damaged, a renewed certificate was not taken up.

**Cause.** The saved authorities were trusted unchecked, in place of those in `edge.json`. One function read `edge.json` and the certificate, and returned at its first error.

**Fix.** The edge verifies each saved authority's signature of itself, and otherwise starts from `edge.json`. Unlike a new checksum, that also covers the files of 0.6.0. It always asks the given servers beside the saved ones. The two files are reloaded separately.

**Test.** `TestNoFlippedBitGivesAnEdgeOtherAuthorities` and `TestAnEdgeWithADamagedFileTakesUpARenewedCertificate` failed without the fix. The tester's scripts were not run again.

**Cost.** None that matters.
