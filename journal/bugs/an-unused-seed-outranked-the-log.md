# An unused seed outranked the running log

Class 2. Two runs of `reseed` can write different states, if a witness loses its disk between them. The better informed one had a later Raft term. If it missed the log's start and was put back later,
that term also beat the running log's entries, and the log halted.

The seeds now share a term and differ in index. That orders them just as well. A log's first entry has a later term, so it outranks them all, with no change to elections.
Seeds are never confused with entries, since no leader is elected in their term. `TestASeedThatMissedTheStartDoesNotOutrankTheRunningLog` fails without the fix.

We thought that the folder could still halt the log if it was swapped in after its peers had started, and before they had a leader's first entry (K24). That does not reproduce.
The simulation swapped it in at 300 instants, 10 ms apart, before and after the first election, and in half of them restarted the other sequencers too. Every log went on to save an update.
`TestASeedThatReturnsInTheLogsFirstSecondsHaltsNothing` keeps twenty of those instants.

The reason is that nothing is signed until a majority has the leader's first entry. So a peer then has an entry that outranks every seed, and a starting sequencer takes its peers' best log. Before that, there is no head to lose.
