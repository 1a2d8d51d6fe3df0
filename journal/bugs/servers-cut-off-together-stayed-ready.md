# Shared servers that were cut off together stayed ready

**Found** by the lookup servers' tester, a model: serving/07.

**Cause.** A server that could serve only a sealed log took itself for cut off only if no peer at all answered.

**Fix.** It now needs answers from half of the peers that it asks, and spreads those over the whole list.

**Test.** A new row of `TestReadiness` failed without the fix, and the case passes.

**Cost.** While the running log and most shared servers are all down, the rest fail `/readyz`. `/readyz/LOG` still passes for the sealed log.
