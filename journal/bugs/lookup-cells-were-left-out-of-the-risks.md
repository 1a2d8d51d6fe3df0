# Lookup cells were left out of the risks

Found by the tester of the core, a model.

**How it showed.** `--can-restart` consented to stopping every lookup cell, and `init` did not warn that one region had them all.

**Cause.** The table of a log's needs had lookup servers, and counted a lookup cell only as one more copy.

**Fix.** The table has lookup cells too, once phones are sent to them.

**Test.** `TestARestartIsUnsafeIfPhonesWouldHaveNoLookupCell`. The tester's script and its control pass.

**Cost.** With a single lookup cell, no replica of it is called safe to restart, which is true.
