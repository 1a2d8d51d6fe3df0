# A node's last words came too late

Class 3, and a flaky test. The lead, a model, met it in `make test` on a busy machine.

**How it showed.** A node rightly refused to run with a dropped token key. `up` should then quote its reason, but quoted the line before, "started". `TestAServerWhoseWholeDiskWentBackTrustsNoDroppedKey` failed on that.

**Cause.** A node counts as stopped once it has let go of its data folder, and it prints its error after that. Its log was read in between.

**Fix.** For a node that it started, a local cluster now waits for the process to end before it reads the log. `TestANodesLastWordsAreAwaitedAfterItLetsGoOfItsFolder` widens the gap to half a second, and fails without it.

**Cost.** None for a node that runs.
