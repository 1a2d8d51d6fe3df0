# A ticket lapsed at a key change

**Class 1,** and made by our own fix for an owner's ticket. Found by the edges' tester, a model, as edge3-03. No release has it.

**How it showed.** A former contact made a ticket from the opening that its search had given. Monitoring with that ticket was answered until the label got a new key, and refused from then on. So a limited token could poll for a key change without limit, as in edge/03.

**Cause.** The server took the opening of the label's greatest version as a ticket, whatever that version was. The specification allowed only a tombstone's, and our test asserted the wider rule.

**Fix.** Only a tombstone's opening counts. No version follows a tombstone, and no erasure destroys its opening, so a ticket that is once right stays right.

**Tests.** `TestNoTicketLapsesAtALaterVersion` repeats every earlier request after each new version. `TestABareCommitmentDoesNotConfirmAnUnlistedLabel` now tries that ticket on a real replica, and fails without the fix.

**Cost.** None. Our client makes such a ticket only from a tombstone.
