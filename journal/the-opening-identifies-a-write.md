# The opening identifies a write

## The problem

A device knew a version only by its bytes. So two devices that sent the same bytes for one slot both counted it as their own.
And if another device wrote the base's bytes again, in a log that was gone before this one had read it, `Update` gave no
conflict. [An earlier entry](bugs/what-no-client-can-tell.md) argued that no client could tell. That argument assumed that
the server draws each opening in secret, and that a move draws a new one.

## The design

The client appends a 32-byte nonce to its update, and the opening is a hash of the nonce, the log, the label, the version and
the value. Every copy keeps its opening. The device stores a 16-byte digest of the opening with each version that it relies on.

It costs no round trip, 32 bytes in an update, and about 18 bytes for each label in a mover's page and in its copy. It
replaces the code by which a replica looked each frozen label up in a recovery's list, to keep only those openings. Against a
server of 0.5.0 an update takes three round trips in place of two.

## Why it is safe

- **A match is this device's write.** Another writer would need the nonce, which travels only in the body. Whoever reads that
  can only do what delivering the request does.
- **A mismatch is another's write.** A server of 0.5.0 refuses trailing bytes, so no server saves such a request with another
  opening. Before the client sends a request with no nonce, it stores that any opening may be its own. A forged refusal thus
  takes that one slot back to the rule of 0.5.0, and causes no false report.
- **A thief cannot put an old opening back** after a forgery. The version and the log are hashed in, so that takes a second
  preimage of 128 bits. A thief who also wrote the earlier version could search for a collision, in 2^64 steps, and would gain
  only what 0.5.0 gave him for nothing.
- **An erased opening stays erased.** No server stores the nonce, the device drops it once the slot is filled, and afterwards
  keeps only a digest. A mark that a recovery puts in place of an erased value gets a fresh opening.
- **After a retirement, a copy of the last version that the device read shows that nothing followed it,** since a move copies
  the last write. So a repeat may send again. After a recovery it shows no such thing: the value may have been saved, revoked
  and lost. A repeat and a `Replace` still conflict there.
- A dishonest log can reuse an opening, but only in a history that the device reports as unverified.

An auditor of both logs can now match the leaves of labels that had one version, since their commitments are equal.

## Options

| Question | Chosen | Not built |
| --- | --- | --- |
| How the nonce travels | After the `UpdateRequest`, as other extensions do | A new operation, which gateways, admission, tokens and transports would each have to learn. A header, which an old server ignores and a proxy may log. |
| What the device keeps | A digest of the opening | The commitment. It depends on the version, so the device would also need the number that the write had in its first log. |
| Moves that drew new openings | A mismatch is a conflict and never an alarm | A record that a move keeps openings, and a refusal to start one under older nodes. |

The record would let `Monitor` report a mismatched copy as another device's version. But it could not be written for a move that 0.5.0
began, one replica that is rolled back would make it false, and every sleeper would have to fetch it. A conflict is right in both
cases, since it says that a later version may have been written. The price is one needless conflict for a device that sleeps
through the retirement of a log that 0.5.0 moved, or whose base only an earlier client had read. `Monitor` still does not
report equal bytes in a log that is gone, and calls that history unverified.

## What the tests gained

The search for dishonest logs excused a device that wrote over, or was not told of, a value that it had itself sent in vain, or
that looked like a recovery's copy of its own. Both excuses are gone. The fault test excused a conflict with a plain copy
after any move, and now does so only after a recovery. The walk also runs in a world whose copies get new openings.

With those rules, 9,000 fresh seeds of the search found no false alarm, and 1,000 found no unnoticed lie. A walk of 7.9 million
states found nothing. The new client made 1,886 updates with no error in one part of a roll from 0.5.0, during a move.
