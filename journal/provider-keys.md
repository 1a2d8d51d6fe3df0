# Keys from an identity provider

## The problem

`[tokens] keys` was a file that `init` copied into every bundle. Hosted providers change their keys on their own
schedule, so every change needed the offline secrets and a copy to each node, and a missed one refused every phone.

## What was chosen

`MicahParks/jwkset` 0.12.0 fetches the set, refreshes it on a timer and refreshes it for an unknown `kid`. Our own
keyring still decides what a key may verify, so a file and a URL follow one set of rules. go-oidc was not tried.

Reading the library's source showed four places where it could not be used as it comes.

| The library | Why that is wrong here | What we do |
| --- | --- | --- |
| Fails a whole set for one malformed key | RFC 7517 says to pass over such a key, and our files already do. | A transport removes unusable keys before the library sees them. |
| Takes any JSON object with status 200 as a set, so `{"error": ...}` leaves no key | One bad answer from a gateway would refuse every phone. | The same transport makes that a failed fetch, and bounds the size. |
| Makes callers queue on its rate limiter | Tokens are checked in a pipeline's reader, so one made-up `kid` would hold up an edge server's other searches. | One fetch at a time, every ten seconds at most. Requests wait until 0.4 s after it began, and no longer. |
| Keeps keys in memory only | A restart during the provider's outage would become our outage. | The last good set is saved in the data folder, with its URL. |

With those around it the library does little: a GET, a timer and a second parse. Doing without it was not built or measured.

## Smaller decisions

- A verifier remembers the tokens that it has checked. A changed set therefore gets a new verifier, or a token
  would outlive its withdrawn key. An unchanged set keeps the old one, or anyone could reset every token's rate
  by making up a `kid`.
- While a fetch is under way, or before the first has succeeded, an unknown `kid` is `unavailable` and not
  `unauthenticated`. The client takes the second as final once every replica agrees.
- Stale keys never expire. That keeps a withdrawn key alive on a node that cannot reach the provider, which an
  alert reports. Expiry would have turned a provider's outage into ours.

## Doing without the library

Two faults of 0.3.0 came from what the library decided. It fetched again only for a `kid` that it lacked, so a new key
under an old `kid` was refused for five minutes. And we gave it Go's default transport, which went on using an HTTP/2
connection that a firewall had forgotten, so every later fetch timed out.

Doing without it turned out to be less code: one goroutine that fetches on a timer or on demand, each time on a new
connection. Fetches no longer overlap, so the code that put their answers in order went too. At first a demand then queued
behind a stalled periodic fetch, which a review caught, so the demand now cancels that fetch. A wrong signature now
asks for a fetch just as an unknown `kid` does, under the same limit of one in ten seconds.

go-jose was left only to turn a JSON Web Key into a Go key, which the standard library does in a few lines. We kept its
checks: no Ed25519 point of low order, and no RSA modulus above 4,096 bits. golang-jwt is now the one JOSE library.
