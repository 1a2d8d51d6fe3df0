# Old apps trusted a dropped authority for good

**Class 1.** N11, which the manual admitted. The first half is fixed, and the second is open.

**How it showed.** No certificate can be revoked alone, so after a node's bundle leaks the operator replaces the authority. An app with an earlier `public.json` went on accepting the leaked
certificate for its two years. Whoever had it, and the phone's network, could collect tokens.

**Cause.** The old authority is the app's root, and the new one is trusted only through the old one's endorsement. Nothing told a phone that the root itself should issue no more.

**Fix.** The signed list of addresses, which phones already read in trouble and once an hour while monitoring, and store, now names the current authorities' keys. `ParseBundle` puts a constraint on the
directory's own roots: a chain that ends in one counts only if it passes through a listed key. The constraint is in the pool, so it also holds for a pipeline that is given `Bundle.Roots`.

**Why no phone is stranded.** Each authority endorses the next, and servers send all the endorsements. So a list of any age names a key that is on every later chain. The archive's own
connection is left unconstrained, so a phone can still fetch a newer list if the operator ever goes back to an earlier authority. Public authorities and an app's own roots are not affected.

**What is left.** A phone that has not read the list since `drop` still trusts the old authority, and so does a connection or TLS session that it made before. A browser has its own roots.

**Test.** `TestAnOldAppStopsTrustingADroppedAuthority`, through two whole rotations.

**Cost.** 125 bytes in the list for each authority. Earlier clients ignore the field, so the format keeps its name.

**What lost.** Replacing the transport's roots with the list's would drop any that the app had added, and reach no other transport.

## Open: the key that signs the list cannot be replaced

It is derived from keys that only `secrets/` holds together. A thief of that folder has every log's signing key too, so the operator must recover. But the thief can still sign a list, and if he can
also answer for the archive's server, send phones and their tokens to his own addresses. Proofs still hold there.

The old key cannot hand over to a new one, since the thief can do the same with a higher revision. Only the offline recovery keys outrank him, so the new key would have to be in the notice.
That is a new format of notice, which apps up to 0.4.0 refuse whole, just when they must read it. A second signed file beside the notice would do. It is not built.

`TestAThiefOfTheSecretsCannotRedirectPhonesForGood` is expected to fail.
