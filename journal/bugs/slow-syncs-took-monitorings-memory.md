# Slowly read syncs took monitoring's memory

**Found** by reading, and shown by a test that was expected to fail. An idle server refused all monitoring while phones on slow links read long replies to syncs.

**Cause.** The two share a pool, of which syncs may fill more than monitoring may. A reply is charged until it has been read.

**Fix.** Monitoring may hold a sixteenth of the memory for requests whatever the syncs hold. That covers a batch over HTTP, whose kind is unknown until its body has been read, and a part of another server's batch.
A pool of its own would have let the two together take 13 sixteenths, and left less for lookups and updates.

**Tests.** `TestSlowlyReadSyncsLeaveMemoryForMonitoring` and `TestFullOfSyncsAServerStillTakesMonitoring`. Both fail without the fix.
