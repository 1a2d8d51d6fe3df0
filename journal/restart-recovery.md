# A sequencer does not trust its own disk

## The problem

Raft assumes that a node never forgets. A restored snapshot, a lost write or a flipped bit in the
last record all break that, and the node cannot tell. It then helps to elect a leader that lacks a
committed entry, and the log signs a second head.

## What we do

After every start a node asks its peers for their terms and last entries. It needs three answers of
four, or both of two, which meets every majority that it was in. It fetches the best log, takes the
highest term, marks its vote as spent, rewrites its files, and only then steps Raft.

The vote and the commit index are therefore never stored. Nor is a torn tail ever repaired in place.
The rewrite costs one copy of a short log, and also covers pages that a failed sync left readable but
not durable.

## The overlap argument was not enough

We began with only the rule above. It covers what was decided before the restart, and misses what is
still being counted. Take five nodes:

1. Leader L sends an entry to A, and records A's acknowledgement.
2. A's disk goes back. A hears from B, C and D, and none has the entry. L is slow to answer.
3. L reaches B, counts three, and commits.
4. A, C and D are a majority without the entry.

A vote that a silent candidate is holding does the same. We found this on paper, and
`TestAnAcknowledgementFromBeforeARestartCommitsNothing` fails without the remedy.

| Option | Why not, or why |
| --- | --- |
| Wait for every peer | Safe, but then five nodes tolerate no more during a restart than three. |
| Require the leader's answer | There is none in a cold start, and it misses the silent candidate. |
| Carry incarnation numbers in every message | The library cannot take back an acknowledgement, and the numbers need storing too. |
| **If any peer is silent, first raise the others' terms** | Chosen. The old leader can no longer finish a majority. It costs one election, and only when a node starts while another is unreachable. |

The term rises by 1,000 rather than 1, because a silent candidate may be some terms ahead. That is a
bound and not a proof: it would have to win 1,000 pre-votes with none of its real requests arriving.

For the same reason a running peer flushes its disk queue before it answers. A leader sends entries
before they are on its own disk, so its disk alone could show less than the asker had acknowledged.

## Lost disks do not count

A peer that knows it has no log, or a damaged one, refuses to answer. Counting it would let two empty
nodes of three recover from a stale third. The price is that this case waits for an operator.

To tell damage from a torn tail, every batch is one frame and is synced before the next. A bad frame
with a good header after it is damage. Checksums are seeded by a random number for each rewrite, or a
user could put a frame in a value and make a power cut look like damage on every node at once.

## When is a start cold?

If every disk went back, peers are no help, and a witness must be heard before anything new is
signed. Waiting for it at every election would make the witness a single point of failure.

Our first rule was that a leader waits unless it has itself seen an epoch end since it started.
`TestOnlyAColdStartWaitsForTheWitness` showed the flaw: a leader that restarts quickly can win the
election again, and then waited for a dead witness while two peers had been running all along. Now
every new leader asks the witnesses once. If they are silent, it goes on only if a majority of the
sequencers have seen an epoch end since they started.

## Testing

`TestRandomFaultsLoseAndRepeatNothing` mixes kills, pauses, one-way cuts, power cuts between disk
operations, failed operations, old disks and flipped bits, and sees every signature. `KEYFERRY_SEEDS`
sets the number of seeds. It passes 3,000, and fails within its first six if recovery skips the fetch
or a write skips its sync.

Three of those seeds first reported a lost write. The test was at fault: the cells were two epochs
behind, and it looked before they had the head that the write's verdict had named. The write was there
when they caught up.
