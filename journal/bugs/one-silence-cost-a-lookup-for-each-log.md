# One silence cost a lookup for each log

Case satchels/02, class 3. Found by the tester of satchels, a model.

**How it showed.** In a move, with one URL for each log, a NAT forgot a phone's idle connections once. Two lookups failed, one at each log, where the changelog promises one at most.

**Cause.** Silence at one address said nothing of the others, and a log with one address has nowhere to send a hedge.

**Fix.** After a silence, the next request to any other log with one address goes on a new connection, unless that log has answered since.

**What we did not do.** The one call that fails can be a `Monitor`, which took 40 s to do so. Hedging a lone address on a new connection would spare it, but would add a handshake for every phone that waits on a busy log.

**Test.** `TestOneSilenceCostsOneLookupAmongSeveralLogs`.

**Cost.** At most one more handshake for each other log after a silence, also if that came from a busy server. It was not measured under load.
