# An unused seed outranked the running log

Class 2. Two runs of `reseed` can write different states, if a witness loses its disk between them. The better informed one had a later Raft term. If it missed the log's start and was put back later,
that term also beat the running log's entries, and the log halted.

The seeds now share a term and differ in index. That orders them just as well. A log's first entry has a later term, so it outranks them all, with no change to elections.
Seeds are never confused with entries, since no leader is elected in their term. `TestASeedThatMissedTheStartDoesNotOutrankTheRunningLog` fails without the fix.

The folder can still do harm if it is swapped in after its peers have started, and before they have a leader's first entry, which is about a second. The cells and witnesses then halt a log that has lost a head, as before.
