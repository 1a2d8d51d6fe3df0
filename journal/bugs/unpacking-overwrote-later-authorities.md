# Unpacking overwrote later authorities

Found by a tester of 0.6.0, a model, as leads/12.

**How it showed.** After a rotation, an operator's folder that was rebuilt from a backup refused its own certificate.

**Cause.** `OUT/operator` had the earlier `authorities.pem`, and the manual says to copy that folder over one's own.

**Fix.** That file is written to `OUT` itself.

**Test.** `TestUnpackingKeepsTheAuthoritiesApartFromTheOperatorsFiles`. The outside script fails on 0.6.0, and passed unchanged.

**Cost.** None.
