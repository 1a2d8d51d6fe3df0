# The two transports

A lookup crosses one HTTPS connection and, in a partitioned cell, several connections between
nodes. At 200,000 lookups a second, each 10 µs spent on either costs two cores.

All figures are from one AMD EPYC machine that was shared with other work, and in which system
calls are dear. Each is a single run. Trust the ratios more than the times.

## Phones: fasthttp

`go test ./internal/transport/gateway -bench Lookup -cpu 1` sends a 10 kB reply over TLS on loopback. The
time includes a client that only writes and reads the bytes.

| Server | Time | Allocations |
| --- | --- | --- |
| A bare `net/http` handler | 69 µs | 26 |
| Our gateway on fasthttp, with admission, token, rate limit and metrics | 35 µs | 3 |

A heap profile put all three allocations inside `crypto/tls`. Checking a token's signature takes
77 µs and finding it in the cache 45 ns (`./internal/transport/token -bench Verify`), so the cache matters more
than the choice of server. A new connection cost a replica 1.0 ms of processor time on the machine
at its busiest, and 3,000 idle ones added 43 kB each to its resident memory.

The price is HTTP/1.1 only: one request at a time on a connection, unless the caller pipelines.
We did not build an HTTP/2 gateway to compare. Phones use `net/http`, which builds for WebAssembly.

## Refusing past capacity

A limit on requests in progress bounds memory, and we keep one. It does nothing for a replica that
is short of processors, because a lookup in a one-machine cell never blocks: on one core about one
request is in progress, however many are waiting. The rest wait in the kernel's list of readable
sockets, where no counter sees them.

So every 20 ms the gateway sends itself a byte through a pipe, which queues among those sockets. If
it waited over 25 ms and more than 64 requests went ahead of it, the share that is refused rises;
otherwise it falls. The second condition tells our own queue from a pause of the whole process,
which refusing would not cure.

We ran one replica with `cores = 1` under open-loop lookups of absent labels in a P-256 log, over
3,000 connections for 6 s at each rate, with the probe on and off. The machine's load average was 75.

| Offered a second | Off: answered | Off: p50, p99 | On: answered | On: p50, p99 |
| --- | --- | --- | --- | --- |
| 3,000 | 3,000 | 0.6 ms, 1.6 ms | 3,000 | 0.6 ms, 1.7 ms |
| 6,000 | 4,720 | 727 ms, 1.4 s | 4,030 | 33 ms, 98 ms |
| 12,000 | 4,073 | 6.1 s, 9.6 s | 2,071 | 38 ms, 467 ms |

Without the probe the wait grows for as long as the overload lasts. With it the wait is bounded,
but throughput is not kept in full: a refusal still costs a read, a write and two TLS records, which
these figures put at about a quarter of an answer. At 2.5 times its capacity the replica answers
less than half of it. Only callers that honour the retry hint cure that.

## Between nodes: frames over mutual TLS

The roles call each other through `rpc.Network`, which the simulator also implements. What they need
of the real one is small, so it is a 9-byte header on a TLS connection. We did not measure gRPC.

- **One connection for each node and method.** A Raft heartbeat never waits behind a partition being
  copied, with no scheduler or flow control of our own.
- **Sending only queues.** The connection's writer yields once before it takes the queue, so callers
  that are runnable together share a system call. `./internal/transport/rpc -bench Call -cpu 1`, with 1 kB each
  way and both ends on the core, takes 27 µs a call for one caller and 12 µs for 64.
- **A dead peer fails fast.** Once a dial has failed, calls fail at once while one goroutine redials.
  A server that owes an answer sends a heartbeat every 250 ms, and a client gives it up after eight
  are missed, so a slow call is told from a paused or cut-off node whatever the call's own limit.
  Both ends count ticks and not time, so a process that was itself paused blames nobody.

A call still makes 12 to 14 allocations over both ends, since the network hands each message to
its receiver to keep.
