# One request's body ended a proxy's connection

**Found** by an outside tester, a model: outside/08. A body that was too long or cut short got other phones' requests a 502 from the proxy.

**Cause.** The gateway closed the connection, as HTTP/1.1 needs. Over HTTP/2, net/http turned that into a GOAWAY.

**Fix.** An unread body ends only its stream.

**Test.** `TestALongBodyOfUndeclaredLengthEndsOnlyItsStream` failed without the fix, and the case passes.

**Cost.** None.
