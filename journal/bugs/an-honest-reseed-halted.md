# An honest reseed halted

Case storage/04, class 2, found by the storage tester, a model.

The sequencers signed head N+1, a lookup server received it, and they were lost before any replica did. `reseed` rightly started from head N with the next epoch awaiting its head. The lookup server
then reported N+1, and the leader halted for a head that it lacked, a moment before it would have signed the same bytes.

## The fix

The tester suggested not ruling on a head of that size while its epoch is pending. That alone would let a restored log fork: its pending epoch need not be the one that was signed, and it would learn so only
after signing. So a reseeded leader keeps a reported head of that size. When the cells have voted, it works out the head that their states give, and halts unless it is the same.

On the way we found a second fault. Between its clearance and those votes, the leader said that N was the latest head, though N+1 had been signed and might hold tombstones. A lookup in those milliseconds
could have given a moved label's old value. A reseeded log now grants no lease until that epoch has its head.

We first applied both rules to any leader that had seen no epoch end since it started. A tester of outages, a model, showed that this was a new bug (outages/01, class 2). With one cell down, a restarted replica needs a lease before it votes, so it and a
restarted leader waited for each other. The rules now hold only for the epoch that a log was reseeded with, which the state shows by remembering no epoch's writes. `TestARestartedLeaderGrantsLeasesWhileAHeadIsAwaited` shows it.

## Why a restore is still caught

Only `report` is changed, and only in a reseeded log before its first epoch ends. What witnesses and voting replicas hold is asked for during clearance and judged as before, so a later head there halts the log at once.
Reseeding has checked that they hold none. A head of size N+2 or more halts it from any source.

A kept head is compared before the roots are proposed, and again afterwards. A report that is stored later than that finds the epoch no longer pending, and is judged against the committed root.
So every report is compared, and one that came before the votes is compared before anything is signed. A new leader forgets the kept head, which is as if the report had come later. Lookup servers repeat theirs every two periods.

## Tests and cost

`TestAReseededLogSignsAgainTheHeadThatOnlyALookupServerHas` and `TestAReseededLogHaltsBeforeItContradictsAHeadThatItWasShown`. After a reseeding with an epoch pending, leases begin one round of votes later.
