# Looking for forks in every Monitor

## The problem

Contact monitoring is sound only if everyone is shown one log. We had `Testify` and `Compare`, but an app had to build a channel
between phones for them, so by default a fork was never found. The architecture draft calls such a deployment insecure.

## Whom to compare with

- **A witness.** Ours run on the operator's machines and have no port for phones, so their word adds nothing against the operator. Not built.
- **An anonymous request.** It needs no new server, and works over any transport. It is weak against an operator who sorts by
  network address or by time, which `docs/security.md` says plainly. `Request.Anonymous` lets an app add a relay. Chosen.

Sending it beside the named requests makes it easy to match by time. Sending it at a random later moment would need a task that outlives
`Monitor`, on a phone that is about to be suspended, and from the same address it would hide little more.

## The phone's side needs no request

The first idea was to reuse `Compare`, which asks the log for the phone's own distinguished heads. But a log that sees that question
can refuse it, and there is then no evidence. The rightmost distinguished entry is on the frontier, so the phone's view already
commits the log to its root. Evidence now carries the view's head and full subtrees (`keyferry fork 2`).

Branches of very different lengths share no recent root. Then the phone asks in its own name for a link, which refutes a longer private branch.
A shorter one can only refuse, so a last request without a token asks the public branch to extend the phone's head. A careful log
recognises that size and refuses too. The phone then reports that it could not compare. Two signed heads whose sizes and timestamps are in
opposite orders would prove that case, but need a third kind of evidence, which is not built.

## Sealed logs are compared too

I first meant to skip them, since the successor records the final head and is compared itself. That is wrong: a private branch can be
sealed into a private successor, with addresses of its own, where every request agrees. Only the old log's address is known to everyone.

A second mistake was to stop at the first shared root. A log that runs on after its seal shares the final root for as long as that
entry stays on its frontier, so the size is checked as well.

## What it costs

`drill wave --scale 0.001 --move-rate 4000`, 2,000 sleepers, the mean of seeds 1 to 3. The four builds ran side by side on a busy
machine of 32 cores. The last row should cost no more than the third, so differences of about 3% are noise, and more for the wall time.

| The anonymous request | Servers, ms a sleeper | kB a sleeper | All closed, s |
| --- | ---: | ---: | ---: |
| None | 4.11 | 83.4 | 2.24 |
| `distinguished` to both logs (commit 3bebdc6) | 4.62 | 88.6 | 2.76 |
| `head` to a sealed log, `distinguished` to a live one (commit 6551df9, chosen) | 4.33 | 84.9 | 2.31 |
| `head` to both (the same, with `sealed` always set) | 4.42 | 87.1 | 2.65 |

The choice of `head` for a sealed log was [a mistake](bugs/an-anonymous-request-told-of-the-seal.md), and the second row is what runs now.

A lookup server answers `head` from memory and passes `distinguished` on to a replica. After a seal the earlier heads add nothing. In a live log
they give evidence without the log's help when the public branch is some windows' worth of entries ahead, so they stay.

The fleet's phones share an edge's connections. A phone that connects directly also costs a full TLS handshake for each log, about
400 µs of a server by `docs/performance.md`, so 0.8 ms in a wave. That was not measured here.

In memory, with uncompressed replies (`go test ./client -bench 'Week|CatchUp'`, and `TestWaitsAtAMobileRoundTrip` for the waits):

| | Requests | Round trips waited for | kB |
| --- | --- | --- | --- |
| A week | 1, now 2 | 1, still 1 | 17.0, now 23.1 |
| Nine months and a move | 4, now 6 | 4, still 4 | 128.6, now 133.1 |

The request leaves before the phone knows of the new distinguished entry, because the view says when the next is due. One that comes
early, by the log's size, costs a round trip after the others. A new connection adds two more, which those figures leave out.
