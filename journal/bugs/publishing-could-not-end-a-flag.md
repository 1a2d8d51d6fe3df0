# Publishing could not end a flag

Found by a tester of 0.6.0, a model, as publish/11.

**How it showed.** An honest key was flagged `Reverted` after a theft. Publishing it again was `unchanged`, and contacts went on being warned.

**Cause.** A flag names version 0, and a row with an equal value never added a version.

**Fix.** The fill gives each flagged label's publication the mark `Doubted`, which moves carry. Its rows are in conflict, and the row that resolves that adds a version.

**Test.** `TestPublishingAFlaggedValueAgainEndsItsFlag`, which fails without the fix. The outside script fails on 0.6.0, and passed unchanged. A first draft forgot to return the marked copy's commitment, and so flagged nothing. This test caught that.

**Cost.** A recovery that flags a value needs the new log's replicas to run this release. Flags that 0.6.0 set have no mark, so only another value or an overruling row ends them.

**The fix had a gap,** which a reviewer read and the clients' tester showed, both models. A label that only a phone had written has no publication, and got no mark. Now it does. `TestPublishingAPhonesFlaggedValueEndsItsFlag` fails without that, and the tester's script passes.
