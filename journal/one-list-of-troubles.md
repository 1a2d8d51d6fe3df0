# One list of troubles

`keyferry status` and the status page read the same report, but each drew its own conclusions. A trial in Chromium found five states in which the page misled.
The report now has the conclusions. `diagnose` is a pure function of what the nodes said, and both print its sentences.

| State | Why it misled | Now | Tested on |
| --- | --- | --- | --- |
| Lookup servers fill | Nothing judged room | Disk, memory and the log's versions are shown, with warnings at about the alerts' levels | A table only |
| No leader in a move | With no leader, servers stay ready so that they can still prove tombstones. Readiness was all that the page knew. | A server says whether it holds a lease | Real processes |
| The auditor stops | Every replica became "not ready", and those lines pushed the auditor's off the list | Servers report the auditor's lag. The outage names it, and nodes with one trouble share a sentence. | Real processes; the expiry once by hand, and in the table |
| The new log fails after the move | A finished move was checked only for a recovery's copies | Both logs' outages and the auditor hold the seal up | Real processes |
| A cell is down | The greatest lag of no answers was 0 | "Not known" | Real processes |

## Options

To tell whether lookups fail, `status` could make one. A viewer has no token, though, and whether one label answers depends on whether it has moved.
It could also infer the leases' end from the head's age, but the lease's length depends on the plan, which the dead sequencers hold. So the servers say it.
The auditor's lag comes from the replicas for a like reason: the auditor is another organisation's, and is silent just when its lag matters.
Those are new fields in a JSON answer, so a server of 0.5.0 leaves them out, and counts as leased.

Memory is the live heap as a part of the node's `memory`. The resident size includes mapped files, so a sound server's would look full.

## What the real cluster showed, and the table did not

- With every sequencer of the old log down, the move left the report, and "the seal is held up" with it. The replicas alone can tell that a move is done, so that case stays.
  An unfinished move is still left out then, since its pause and its share would be guesses.
- In a screenshot of a log with no leader, updates had a p99 of 0. A chart of waits now draws nothing where nothing was answered.
- On a shared disk, two minutes of other programs' writes gave a forecast of 0.1 days. That was true at that rate, so it stays. Milder forecasts count only after an hour.

The histogram had no bound between 1 s and 2.5 s, which is where updates' p99 falls, so we added three. The page therefore merges nodes' buckets by bound, and not by place.
`status` prints no waits, since one look gives only totals since each node started.
