# A slow machine misled the move's commands

Two tests failed once each on a crowded machine. We could not reproduce either there, and found these by reading.

- `migrate wait` gave each replica half a second to tell its state, and failed after ten seconds of that. A replica that was only slow counted as not serving. The call now has the usual limit for a read, and is still raced against other replicas.
- `migrate pause` named no obstacle if the log was too slow to tell its progress. It now looks for one all the same.
