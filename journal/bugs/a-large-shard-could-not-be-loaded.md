# A lookup server could not load a large shard

**Found by** the store's tester, a model, who read that a donor's answer had no bound.

**How it showed.** A lookup server loads whole shards, each a sixteenth of a partition, and no answer may exceed 256 MiB. Past that, every replica refused, so no lookup server could load.
That takes 4 million leaves in a shard, which is 126 million versions with two partitions, or about 4,100 values of the greatest size. We first showed it only with a network that refuses those answers.

**Fix.** After that refusal the server asks for the shard in pieces of 16 leading bits, by a new call. A replica also stops building an answer once it is too large.

**Our first fix did nothing,** as a tester, a model, showed with a real shard of 280 MB. The donor turned its own refusal into `unavailable`, and our test had injected the refusal past that code.

**Test.** `TestAServerLoadsShardsThatAreTooLargeForOneAnswer` fails without the fix.

**What is left.** The server still holds one whole shard in memory as it loads. The tester saw a peak of 1.5 GB for that one. Replicas of 0.6.0 lack the call.

**Cost.** None below that size.
