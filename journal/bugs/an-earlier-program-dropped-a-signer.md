# An operator's earlier program dropped a log's signer

O3, O4 and N1, class 2. Found by the tester of restores, a model: restore/03.

**How it showed.** `notice trust` of 0.6.1 wrote a revision without `signers`. Every node took it up, and the log stopped.

**Cause.** The manifest kept its first format, and 0.6.1 drops the fields that it does not know.

**Fix.** A manifest with signers, former witnesses or former servers has the third format, which 0.6.1 refuses and 0.7.0 reads. `init` makes that revision for a folder of 0.7.0, which is exposed until then.

**What is left.** Release 0.7.0 does not know the former servers, and would drop them. A fourth format would stop that, but nodes of 0.7.0 would refuse such a revision in the middle of a roll.

**Test.** `TestAManifestWithWhatAnEarlierReleaseWouldDropHasTheThirdFormat`, which failed without the fix.
