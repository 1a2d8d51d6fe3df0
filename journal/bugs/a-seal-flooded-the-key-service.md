# A seal flooded the key service

Found by the tester of signers, a model, as signers/04.

**How it showed.** A quota of 30 calls a second blocked both logs again and again, and the seal gave up.

**Cause.** Padding ends an epoch every 4 ms, and each takes a signature.

**Options.** Raising the pace until the service refuses would find the quota by tripping it, and a trip blocks the live log too. A setting would leave the default unsafe or be one more thing to get wrong.

**Fix.** A log with a signer pads at ten heads a second. The leader halves that each time that the signer begins to fail during the padding.

**Test.** `TestASealKeepsWithinAKeyServicesQuota`: a quota of 11 is never tripped, and one of 4 twice at most. Without the fix, 300 entries tripped them five and eight times. In the case the live log's longest gap fell from 20 s to 1 s.

**Cost.** The longest seal of such a log takes about two hours, in place of ten minutes. One that comes a window after the move began needs no padding.

**What the first fix got wrong.** Nothing undid a halving, and its tester, a model, slowed a seal to one head a second with four short restarts of the signer. One halving now lapses every ten minutes.
So a quota that is too low is tripped about that often, where before it was tripped at most four times. `TestPaddingRegainsItsPaceAfterTheSignerHasFailed` shows the return.
The tester's script asks for the full pace within 30 s, and so still fails. We kept ten minutes, since each return to full pace can trip a quota that stops both logs.
