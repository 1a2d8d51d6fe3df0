# One round trip for a moved label, and for an absent one

## The problem

A phone that has never seen a label must ask the old log, and only then learns to ask the new one. That is two round trips for half of all lookups late in a move.
An absence also took two, since it counts only with proof that the log had no seal. Servers' cores are the scarcer thing, so neither fix may add many searches.

## A moved label

We built only the last of these. The costs are from the bench (53 µs for a present label, and about three times that for an absent one with P-256), and the rest is on paper.

| Option | Why not |
| --- | --- |
| Always ask both | Every label that has not moved costs the new log a VRF proof, for the whole week in which the successor is announced. At 100,000 first lookups a second that is over ten cores. |
| The old log's server relays | It needs no guess, and alone helps a phone that knows nothing. But each answer would cross the servers twice more, and the old log's servers would wait on the new one's. |
| A search that is refused cheaply if the label is absent | Little waste for each search, but every phone would still open a second connection for a week, at 400 µs each. |
| **Ask both when the label has probably moved** | A wrong guess costs one search or one round trip. |

The guess has no say in the answer. A search that is sent ahead is only an early copy of a request: a round takes it if it plans the same bytes, and checks it as always. It goes out before
the tombstone has named the least size, so an answer that proves too old is dropped and asked for again. It is neither hedged nor retried until it is needed.

An edge server guesses by the sweep's mark. That alone would miss the popular labels, which their own updates move early, so the fleet's edge also keeps a bit for each label that it has seen
move. This spares the servers nothing, as the old log is still asked. What is wasted is the absent labels behind the mark, at most 2% of lookups in the fleet's mix.

A phone cannot work out a label's place in the sweep, which takes a secret key. It goes by the tombstones that it has met, so **its very first moved label still takes two round trips**, and three if
it has not heard of the successor.

## An absent label

We looked for a way to do without the proof, and found none. A label made just after the seal is absent at a final head that is still fresh, so the head's age settles nothing, and the header is unsigned.
Asking for the seal with every lookup would double the searches for the sake of 2% of them.

So the server, which knows when a label is absent, attaches the proof. It is made for a client that already holds the answer's head, so it is the same for every phone and its paths come from the
cache. A client ignores an attachment that does not verify and asks as before, so the attachment can neither accuse a log nor hide a seal. It travels as a content encoding. In a header it would pass
proxies' limits, and a header that gave only its length could be dropped, which would garble the answer.
