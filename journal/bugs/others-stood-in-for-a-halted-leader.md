# The cells stood in for a leader that had halted

Class 3, in no release. It came with [the answer to absent labels with no leader](an-election-refused-absent-labels.md#with-no-leader-for-longer), whose reviewer, a model, read it from the code.

**How it showed.** On real processes a trial rested, and the sequencers were restored from a backup, so that the log halted. All 16 lookups of absent labels were answered, though 10 were below the fence and had no lease.
The manual says that a halted log refuses. The answers were right, since the new log's word still hid nothing that was saved.

**Cause.** Any failure of the leader's call let the cells stand in. But their word rests on every signed head having had their votes, and a halt says that this may be false.

**Fix.** A server that has heard of a halt lets nobody stand in until it gets a lease again. So it still refuses once the operator has stopped the sequencers. A cell that relays leases now passes the halt on, where it used to say only that it could not tell.

**The argument.** The change only adds refusals, and only between a halt and the next lease, when the code before that fix refused too. A server of 0.4.0 treats a relay's halt as it does the leader's. A server that never hears of the halt still lets the others stand in, as it still uses its lease.

The helper for storage, a model, read the change and found it sound. It saw one harmless race: a lease from before the halt that arrives after it lets the others stand in until the next call.

**Tests.** `TestNobodyStandsInForALeaderThatHasHalted` fails without it, and its followers fail without the relay's half. On real processes the 10 are now refused, with and without lookup servers, before and after the sequencers stop. With the sequencers only killed, all 16 are answered.

**Cost.** Those lookups are refused from the halt, and not from the end of the lease.
