# A cancelled recovery was finished

Found by a tester of 0.6.0, a model, as vault/01, 12, 17, 18 and 19, and publish/01.

**How it showed.** After `recover --cancel` the old log confirmed revisions, erasures and updates. The first recovery then recorded its notice over them, and late rows became current. A cancellation also left a running fill alone, and never ended a killed one, so every later erasure was called missed.

**Cause.** A fill's premises held only while the old log stayed closed. Step 7 tried to infer from copies whether they still held, and the note of a cancellation could name the wrong log.

**Fix.** Cancelling is final. `Publish` and `Cancel` each first write the filled log's record `fill-verdict`. A cancellation takes the folder's lock, and notes where each fill ended. If the filled log is lost, the advice is now the recovery to a further log.

**Test.** The tests in `simtest/recovery_cancel_test.go`. The outside scripts fail on 0.6.0, and passed unchanged. publish/01 has no script of its own.

**Cost.** An operator who cancels and then changes course fills another log. A fill reads one record after each batch.

**Why it is safe.** A record has one version, so only one verdict is saved. A notice is recorded only after the verdict `published`, and a log is reopened only after every later fill has the verdict `cancelled`. A fill records itself before it closes a log, and `Cancel` looks for fills again after it has reopened one, so a fill that began meanwhile is cancelled too. Replicas of 0.6.0 store the record like any other. A cancellation by 0.6.0 left only a note, which counts under the filled log or any later one.

**Rejected.** vault/19 suggests `--cancel --lost`. The lost log may have recorded a notice, so that could leave two live logs.
