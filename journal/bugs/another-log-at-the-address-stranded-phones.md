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

## A gateway that lacks the path

Case satchels/01, class 2. Found by the tester of satchels, a model.

**How it showed.** A retired log's URL came to lead to another log's gateway under a path that it lacks, or to the registrar. Every call of sleepers and new installations then failed for good as `not-found`.

**Cause.** A gateway refuses an unknown path with the code that a log gives for a missing version. The client took it for the log's own word, and so never tried the archive.

**Fix.** The client takes that refusal for an outage, as it does any other server's 404. It goes by the message, which is the same in every release. A new code would have mended only upgraded servers.

**Test.** The same test has that server too.

**Cost.** An app with a wrong path in its URL is refused with "try later" and that message, where it had a lasting error.
