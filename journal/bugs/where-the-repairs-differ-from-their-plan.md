# Where the repairs differ from their plan

The plan for replicas, copies and restores had nine points. The storage fixer, a model, read the code against each at the end of the round. These are the places where it does something else, and what each can cost.

| The plan | The code | At worst |
| --- | --- | --- |
| Replace one partition at a time | It replaces several if the disk has room for them, and otherwise one. | Nothing. Each is verified before its old files go. |
| Remove no file before its replacement is verified | A gain that runs out of room [discards what it has just copied](full-replicas-cannot-change-places.md#what-its-tester-found), if a donor still claims to hold that. The claim is not checked. | A partition is lost if every other copy is damaged during that one attempt. The discarded copy was in no store, so the same damage would have lost it with no re-cut. A giver cannot vouch, so no check is at hand. |
| Only the loss of a partition in every cell is beyond repair | So is the loss of the same log entry in every replica, once no journal has its head. Its timestamp is nowhere else. | The replicas keep their files and wait. The manual now says so. |
| A donor must hold all that the replica had, or that the sequencers have trimmed | The first half holds for the head that a repair ends at, and not for each donor. The second [was left out](replicas-copied-a-stale-donor.md), since it needs a sequencer. | A second copy. A stale one replaces nothing newer, and its holder neither votes nor serves until it has caught up. |
| An epoch counts without its head | It does in ranking donors, in a hand-over, and for a replica that had it. An empty replica copies only up to a head, and takes the next epoch from the feed. | With one voting cell and no sequencers nobody gives it that epoch, and the log stands until it is recovered. This is the second form of [an open bug](a-recut-of-the-only-cell-holds-up-a-reseed.md). |
| A node whose own write fails exits | A repair that lacks room waits and says so, as the plan also asks. | Nothing. Any other failed write ends the process. |
| A server that is a lease behind stops answering | It gets [at least ten periods and ten seconds](a-server-with-no-feed-stayed-current.md), though a lease in a move is six, and hears of a size up to a sixth of a lease late. | A replaced key is given for those further seconds, with its head's time. A moved label's value rests on the lease itself, and is not affected. The manual now gives the whole bound. |
| The command enforces the wait after a rollback | It does for sequencers that run. It [cannot see one that starts later](rollback-outran-a-long-lease.md), nor bind the command of 0.3.0. | A server that is cut off gives a moved label's old value, for the rest of one `idle_lease`. That takes 0.3.0 beside this release, which the manual rules out. It now also names the sequencer that starts later. |
| Narrow the gap for frozen clocks | [Three clocks on two machines](wrong-clocks-stretched-a-lease.md) must all be behind. | A moved label's old value, as the manual says. |

A witness that stops at the backup, and an auditor that is restored with its log, are known issues with entries of their own.
