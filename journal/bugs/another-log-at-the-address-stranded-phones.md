# Another log at a log's old address stranded phones

Cases client/04 and operator/12, class 2. Found by the client tester and the operator's tester, both models.

**How it showed.** A freed address went to a later log. Phones were refused as behind, or got answers that did not verify, and read neither the
list of addresses nor the archive.

**Cause.** Only a refusal as unavailable counted as not hearing from the log, and only while waiting for a reply. A garbled reply takes another
path, which gave up without a last look.

**Fix.** Refusals as behind and as halted count too, and both paths read the list before they give up. A lagging replica is common, so a first
such refusal does not yet have the list read. The archive is [taken only if](fresh-seeds-after-the-clients-fixes.md) the address has no head of this log.

**Test.** `TestPhoneLooksFurtherIfAnotherLogHasTheAddress`.

**Cost.** A call that is about to be refused as behind asks the archive's server first, and may wait a second for it.
