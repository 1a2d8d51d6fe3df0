# A test of one connection sometimes had two

`TestOneStreamsRefusalCostsNoOtherItsConnection` failed once in CI: "a connection with a request in progress was evicted
as idle". The gateway was right, and the test's client was at fault.

net/http hands a new HTTP/2 connection to the request that dialled it, and only then puts the connection in its pool. On a busy
machine the test's second request came between the two steps, and dialled again. The gateway then evicted that second
connection, which was truly idle.

Six processes of 100 runs on five cores showed nothing. Twenty processes with `GOMAXPROCS=32` failed 22 of 6,000 runs, and
the gateway had two connections in every one. The rig now sends everything on one `http.ClientConn`, and failed none of 6,000.
The test is stricter for it, since its two requests are sure to share a connection.
