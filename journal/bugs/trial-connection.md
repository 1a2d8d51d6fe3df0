# A refused handshake failed requests that had a working pipeline

After one failure, the client asks for a new connection, in case a balancer leads it to a better server. `rpc.Client` then sent the request only on
that trial connection. A busy server refuses handshakes first, so the request failed, and the next one asked for a new connection too.
The overload drill showed it as lookups that were reset while monitoring was heavy.

A call whose trial cannot connect now takes the old connection. It was never sent, so nothing is repeated. The test had required that call to fail, and now requires it to succeed.
