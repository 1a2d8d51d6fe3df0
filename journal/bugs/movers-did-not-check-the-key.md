# Movers did not check that a copy was under its label's key

One of N18's gaps, class 1. The journal had accepted it, and the model that listed the known bugs picked that up. Shown in the simulation.

**How it could show.** One replica evaluates the VRF for a copy, and every cell applies what it computed, so the votes cannot notice a wrong result. The mover checked that the leaf was in a signed head, but not that its key
was the label's. After a faulty processor's slip it would write the tombstone, and no phone could ever verify the account in the new log.

**Cause.** We had left the check out to save 118 µs a label, since the owner finds the fault. But by then the tombstone cannot be taken back.

**Fix.** The answer to a copy ends with each leaf's VRF proof, and the mover verifies it first. If that fails, the label stays frozen in the old log, which goes on answering for it. A replica of 0.4.0 sends no proof, and its copies
pass as before. The next release can require one.

**Test.** `TestNoTombstoneFollowsACopyWhoseVRFProofIsWrong`. We first wrote the proofs even when there were none, and the test that every message is refused when cut short objected.

**Cost.** By that earlier measurement, the movers need 4.7 more cores at 40,000 labels a second. With fewer, the fence follows their pace, and a core moves about 8,000 a second. Not measured again.
