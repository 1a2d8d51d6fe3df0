# Resuming TLS sessions

## The problem

A phone's session of three lookups cost a server 1,160 to 1,590 µs in 0.2.0, against a target of 500. The client kept no tickets, and each server's ticket keys died with its process.

## The ticket keys

All of a log's servers must have the same keys without talking to each other, so each derives one a day from a shared secret. The VRF key was the obvious secret, since they all hold it. But whoever can
open tickets can pose as a server to a phone that resumes, and the VRF key can never be replaced. So the secret is derived from the authority's key, and changes when that does. It has a file of its own, which
leaves the format of `keys.json` as it was. Go always makes a fresh key exchange when it resumes, so a stolen secret opens no recorded traffic.

Go files a ticket under the host's name without the port. Two logs on one host would overwrite each other's, so the client keeps a cache for each address.

## Numbers

`keyferry-fleet bench connection --labels 30000 --requests 60000`, three runs on a shared machine, in µs of one server core:

| Case | Runs |
| --- | --- |
| A lookup on an open connection | 59, 48, 53 |
| With a new token | 122, 99, 108 |
| On a new connection | 392, 389, 475 |
| On a resumed one | 352, 369, 432 |
| Three lookups, resumed, with a new token | 549, 548, 639 |

**The target is missed by a tenth.** We had guessed that resuming would remove most of a handshake. It saves 20 to 45 µs, since it skips only the signature. In a profile the hybrid key exchange
(X25519 and ML-KEM) took 137 µs, and most of the rest was system calls. One of those was the farewell sent to a phone that had already hung up, at 45 µs, and it is now skipped.

Dropping ML-KEM would about close the gap. We kept it, because labels and tokens that are recorded today should stay private. A hybrid with P-256 should be cheaper in Go, but few proxies offer it, and
behind the others a phone would lose the protection or pay a round trip. We measured neither.
