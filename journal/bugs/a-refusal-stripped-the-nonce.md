# An unsigned refusal stripped the nonce

**Found** by a tester, a model: admitted/15, which is K20. Two devices both counted one version as their own.

**Cause.** After any `invalid`, the client sent its value again with no nonce, for servers of 0.5.0.

**Fix.** The fallback is deleted. Such servers refuse the update, and save nothing.

**Test:** `TestALogThatKnowsNoNonceIsSentNoValueWithoutOne` replaces the test that required the fallback. `TestAForgedRefusalOfTheNonceHidesNoOtherValueOrVersion` has lost its exception for equal bytes.

**Cost.** Apps of this release cannot update at servers of 0.5.0.
