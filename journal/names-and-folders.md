# Names and folders

Release 0.2.0 had a flat `internal/`, and many parts named by a private metaphor. A reader had to learn
the metaphor before the code, and one word could mean several things: a *beat* was a batch interval, a
heartbeat, a log's phase and the mover's unit of time.

## The words

Older entries in this journal use the words on the left.

| Was | Is |
| --- | --- |
| mate | peer |
| shuttle, and its beat | batcher, and its batch interval |
| rehearse | precompute |
| bury | tombstone |
| crew | pool of cells |
| desk | dispatcher |
| errand, patrol | a label's task, a monitoring pass |
| ordeal | fault test |

None of these was on the wire or on a disk, where intents and kinds are numbers.

## The folders

Packages are grouped under `platform`, `transport`, `model`, `admin` and `testing`. The groups say what
a package is for, and are not themselves layers: `transport/peer` is linked into phones while
`transport/gateway` sits above the roles. So the test of imports still reads the rows of the table in
[the architecture](../docs/architecture.md#the-code). `host`, `layout`, `role` and `sim` have not moved
yet, though they belong in these groups. `move` and `retire` each still hold a role and its operator's side.

The fleet's 19 packages became 10. The ledger went to `phone` and not to `check`, although both judge
answers, because the checker is worth most while it shares no reasoning with the ledger.

## What renaming taught us

Planted bugs are edits to source text, and only the long searches used them, so a rename could disarm
one unnoticed. A quick test now applies them all. That is not the whole answer: `healed-fork` still
applied after a field that it named had been made private, and only a build showed it.

The vector tests looked for their files from the path of a source file, so they skipped in a fresh
clone and under `-trimpath`. The project now has vectors of its own. Our code made them, so they catch
a change of bytes and not a misreading of the draft, for which the outside ones remain.
