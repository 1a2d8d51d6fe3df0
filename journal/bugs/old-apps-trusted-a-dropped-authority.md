# Old apps trusted a dropped authority for good

**Class 1.** N11, which the manual admitted. It has two halves.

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

## The key that signs the list could not be replaced

**How it showed.** That key is derived from keys that only `secrets/` holds together. A thief of that folder has every log's signing key too, so the operator must recover. But the thief could still sign a list, and if he could
also answer for the archive's server, send phones and their tokens to his own addresses. With a high revision one list was enough for good, even for a new app.

**Cause.** Only the offline recovery keys outrank such a thief, and nothing led from them to the list.

**Fix.** Something already did, nearly: a notice names its successor's signing key. `init` now has each later log's key endorse the list. A phone that has followed a notice of a theft requires the successor's endorsement as well as the old signature,
and gives up a list that lacks it, with its revision and its authorities.

**Argument.** The check only refuses lists, so it cannot send a phone anywhere new. With no list a phone uses the URLs of the notice, which the holders signed, and of its app. The successor's key was drawn after the theft, or the recovery is worthless anyway.
A thief of a sequencer's bundle has that key and lacks the address key, so he gains nothing. A second theft of `secrets/` calls for a second notice, which names another log. Later notices repeat the theft, and each `init` endorses with every log, so
no honest list is refused, whichever notice a phone has reached. The signed bytes start with text, and a head's with a suite's number, so neither passes for the other. The rule is applied from the stored notice before any request, so a restart changes nothing.

**Test.** `TestAThiefOfTheSecretsCannotRedirectPhonesForGood`, with both suites: an app that had stored the thief's list, the same after a restart, and a new app. The test that was expected to fail had no recovery, and asked that the key itself change by rotations alone.
No design can do that for an app that is already out, since the thief can rotate too. It also looked only at a new app. The new one keeps that check, after a recovery.

**Cost.** 160 bytes in the file for each log after the first. Earlier clients ignore the field, so they work as before and stay exposed. A directory that recovered from a theft under an earlier release must run `init` and publish the list, or new apps ignore it.
Between the notice and its next reading of the list, a phone trusts the authorities that its app shipped.

**What our first fix missed** (proofs/03, class 1, and 04, class 2, found by the tester of proofs, a model). An app that ships a later log never follows the notice, and so asked for no endorsement. It now heeds the notice that it ships
(`TestAnAppThatShipsALaterLogRefusesAThiefsList`). The other is the cost above: where a recovery with `--stolen` and a change of address were both made under 0.4.0, an updated app is stranded until `init` has run. It [stays open](a-list-of-the-last-release-passes-for-a-thiefs.md).

**What lost.** A new key in the notice is a format that earlier apps refuse whole. A second file for the holders to sign is one more step in a disaster, and one more thing that can be withheld alone.

**What is left.** Whoever keeps the notice from a phone keeps it on his log too, as the manual says.
