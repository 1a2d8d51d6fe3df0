# History called an unstamped row a device's

Found by the tester of backups and erasure, a model, as restore/13.

**How it showed.** A replica of 0.6.1 saved a row between two that upgraded replicas saved. `history` put it down to a device, with no doubt, which points to a stolen token.

**Cause.** One stamped row was taken for proof that every later row has a stamp.

**Fix.** Nothing records when a log's last replica of 0.6.1 left. So the doubt stays for every unstamped version up to the latest row, unless a file in the operator's `config/` says that this release created the log.
A field in `cluster.json` would have done as well, but a file leaves that format alone.

**Test.** The row "a row of 0.6.1 during its roll" of `TestWhoWroteEachVersion` fails with the earlier rule. The case and its control pass.

**Cost.** In a log from an earlier release, a forgery between two rows is listed as "device, or publish".
