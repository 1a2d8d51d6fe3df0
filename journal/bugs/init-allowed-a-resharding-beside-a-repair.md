# `init` allowed a resharding beside a repair

K4, which our own drill of a grown log had shown. **It is partly fixed.**

**How it showed.** One cell of three was resharded while another was repairing. Updates stopped for nine minutes.

**Cause.** A cell has no vote on a partition that is moving, and `init` compared only the two files.

**Fix.** `init` asks the replicas. It refuses if the log has a majority now, would lack one after the change, and is waiting for a replica that stays.
So it needs no waiver: a log that has stopped, a change that is taken back and the replacement of a lost replica all pass.

**Still open.** A replica that fails after the resharding has begun still stops updates. Letting the old holder vote needs a new argument for cold starts, which we have not made.

**Test.** `TestAChangeOfVotersIsRefusedOnlyIfItWouldStopUpdates`. The rest keeps its expected failure.

**Cost.** One status call to each replica of a log whose voters change.
