# Telling the log's answers from everything else

## The problem

Release 0.2.0 believed whatever came back from a replica's address. With a small proxy in front of one replica:

- a JSON 504 after a saved update was a lasting refusal, and the device then reported its own value as another device's;
- a JSON 503 or a 401 from one address of three failed the lookups that started there;
- a sign-in page with status 200 made `lookup` say that the log had misbehaved.

The rule that we wanted is that only bytes which the log signed can accuse it.

## Why the rule cannot be followed to the letter

A client rebuilds the root from a proof, and checks the signature against that root. So a proof that fails carries
no valid signature, and anything on the way could have made it. But a log that has hidden a version, or has forked
this phone, can send nothing else. In `client/lies_test.go`, that is how a removed forgery and a fork are caught.

We weighed three policies, and built the third.

| Policy | A gateway that damages replies | A log that hid a version |
| --- | --- | --- |
| Accuse on any failure, as 0.2.0 did | false alarm | alarm |
| Never accuse on a failed proof | outage | an outage that never ends, and no alarm |
| Ask again, and make the address show a signed head | outage | alarm, after five more round trips |

Bytes that do not parse never accuse. A dishonest log could send those on purpose, but it could as well refuse.
A proof that parses and fails, or a denial of a version already shown, counts only if the same address then delivers a
head that verifies with no earlier view. Three such failures of one request are an alarm. Each goes to another
replica if there is one, so a single damaged replica is passed over.

The extra round trips would use up a lookup's 750 ms on a slow network, and the lie would then always pass for an
outage. So each counted failure renews the patience. A test at 600 ms a round trip holds that.

What remains: a gateway that keeps damaging proofs in a way that parses, and leaves heads alone, raises a false alarm.
Such an alarm has no evidence. Only a signature on each reply would close this, and replicas hold no signing key.

## Refusals

A refusal is a replica's only if its code is one of ours and goes with the HTTP status. We did not add a header to mark
our own, because 0.2.0's replicas would lack it and proxies drop headers. A gateway that answers with exactly our code and
status is still believed, so the lasting refusals that one replica can get wrong are also taken to others.
`unauthenticated` goes to all of them, since a whole cell can miss a key rotation and a cell's replicas are listed together.

Asking everyone would let one silent replica hold up a plain "your token has expired" for an update's 15 s. So once most
have refused, the rest get 750 ms.

## A retired log's address

The archive used to be tried only when patience ran out, which cost each sign-up 15 s. Now a request that has heard nothing
for a second looks for the archive while it goes on waiting. In simulated time a sign-up takes 1 s, and a sleeper's first
update 2.5 s, whether the address refuses connections or stays silent. The next call waits for nothing. Updates and monitoring
get longer because a healthy log may need more than a second for them, and every phone would then poll the archive.

We did not ask the archive first. It is published before the log stops, and a phone that can still close the live log
learns more from it.

## A signature is not a head's identity

Anyone can turn the ECDSA signature (r, s) into (r, n − s). A receipt's final head was compared with the device's byte
for byte, so an archive's server could make a true receipt look false. Heads are now compared by size and root.
