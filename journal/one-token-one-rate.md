# One token, one rate

## The problem

The rate limit hung on a cache of verified tokens, keyed by the token's text. Go's base64 skips line
breaks even in strict mode, and a pipeline can carry them. So a token with a newline after it verified,
missed the cache, and got a fresh allowance.

Refusing line breaks would fix that instance alone. If `(r, s)` is an ECDSA signature then so is
`(r, n − s)`, and JOSE does not ask signers for the low form, so we cannot refuse either.

## What we chose

The cache is keyed by the header and claims, which are the bytes that the issuer signed and the holder
cannot vary. An entry keeps the signature that it was first seen with. Another signature is verified in
full, and then shares the entry. So no spelling that we have failed to think of can get a rate of its own,
or push other tokens out of the cache. A remembered token costs 71 ns, and a new Ed25519 one 52 µs.

We did not key on `jti` or `sub`. Neither is required, and a limit for each subject is another policy.

## Libraries

go-jose 4.1.9 now parses the keys. We meant to use it for tokens too, but its verifier takes only
the name `EdDSA`, and identity providers have begun to write `Ed25519`. golang-jwt lets a name be
registered, so it stays. We did not try lestrrat-go/jwx.

A key is cut down to the members that we need before go-jose sees it. The library has no `key_ops`, and
refuses a key for a bad `x5t` or `x5c`, which 0.2.0 accepted and we never read. Cutting down also keeps a
private key that was left in the set out of every node's bundle.

An unusable key is passed over, as RFC 7517 asks. To keep that from being silent, it stays in the set, and
a token that names it is told why it cannot be used.
