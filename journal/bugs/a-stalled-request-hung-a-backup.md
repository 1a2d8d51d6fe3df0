# One stalled request hung a backup for good

Found by the tools' tester, a model, while trying to break our fix for outside/04. It was never released.

**How it showed.** A bucket that offered HTTP/2 left one request unanswered. The run never ended, and kept renewing its lock, so every later run was refused.

**Cause.** We had replaced a limit on each request's time by one on each connection's silence. Under HTTP/2 the lock's renewals shared that connection.

**Fix.** The bucket's client speaks HTTP/1.1 alone, so a connection carries one request at a time.

**Test.** `TestOtherRequestsDoNotKeepAStalledOneAlive`, which fails without the fix.

**Cost.** One connection for each request in flight.
