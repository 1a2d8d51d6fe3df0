# Two new fields between nodes would have broken the next upgrade

**Class 2, made and found in this round,** by CI's upgrade to an imagined next release.

**How it showed.** In that cluster `erase` exited with 3 and "malformed message".

**Cause.** The movers' check of VRF proofs added a field to the answer to `put`, and a fix of overload added one to `excerpt`. Each was sent only when it had something to say. A later release's field
was then read in its place. The answer to an erasure has no proofs, so that failed first. The upgrade from the real 0.4.0 passed, which is why CI keeps both.

**Fix.** Both are always sent, and may be missing only on receipt. The protocol's notes now say so.

**Test.** `TestAnAddedFieldIsSentEvenWhenEmptyAndMayBeMissing`, and `make test-upgrade FROM=`. `TestMessagesArriveWholeOrNotAtAll` now has an example with a proof, and allows a cut at the one length at which 0.4.0 ends it.

**Cost.** A few bytes for each item of an erasure or a tombstone.
