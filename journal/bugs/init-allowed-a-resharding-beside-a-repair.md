# `init` allowed a resharding beside a repair

K4, which our own drill of a grown log had shown.

**How it showed.** One cell of three was resharded while another was repairing. Updates stopped for nine minutes.

**Cause.** A cell has no vote on a partition that is moving, and `init` compared only the two files.

**Fix.** `init` asks the replicas. It refuses if the log has a majority now, would lack one after the change, and is waiting for a replica that stays.
So it needs no waiver: a log that has stopped, a change that is taken back and the replacement of a lost replica all pass.

**The second fix.** A replica that failed after the resharding had begun still stopped updates. The new holder now [votes with the old one's states](../votes-on-a-moving-partition.md).

**Test.** `TestAChangeOfVotersIsRefusedOnlyIfItWouldStopUpdates`.

**Cost.** One status call to each replica of a log whose voters change.
