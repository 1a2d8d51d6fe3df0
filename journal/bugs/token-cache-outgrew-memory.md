# The cache of tokens took a gigabyte that no budget counted

**Class 2.** Case `stress/03`, found by the stress tester, a model.

**How it showed.** 65,000 phones with tokens that list 150 contacts took a replica with 256 MiB of `memory` to 963 MiB.

**Cause.** The cache held 65,536 tokens, whatever their length and the node's memory. Each is kept twice, as text and decoded.

**Fix.** It is bounded by bytes: a 32nd of `memory`, and 64 MiB at most. A lookup server's budget for data leaves that much out.

**Test.** `TestRememberedTokensStayWithinTheirMemory` measures the heap, for three shapes of token.

**Cost.** A lookup server has up to 64 MiB less for data. A node of 2 GiB or more remembers about 55,000 short tokens where it had 65,536, and about 4,000 of the longest. Any other costs a signature check.

**What lost.** Keying the cache by a hash would halve a long token's cost, but hashes the token at every request.
