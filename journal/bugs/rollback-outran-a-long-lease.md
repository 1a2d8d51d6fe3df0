# After a rollback, the fence outran a long lease

Case record/91 (N5), class 1. Admitted in the manual, and shown by the record tester, a model.

**How it showed.** A trial rested, and one replica was cut off. The sequencers went back to 0.3.0, and the move was widened at once. The replica then gave a moved
label's old value.

**Cause.** Since 0.4.0 a move at rest grants `idle_lease`. A sequencer of 0.3.0 waits out only `move_lease`. The manual told the operator to wait, and nothing made them.

**Fix.** `migrate resume`, and a `migrate start` that widens a declared move, refuse while a sequencer of 0.3.0 has been up for less than `idle_lease` and ten periods,
or ten seconds if that is more. The message gives the time left.

**The argument.** A leader stops granting long leases within five periods of hearing from such a sequencer, and any that it granted end one `idle_lease` later. The start time is by that node's
wall clock, and the other five periods are for clocks that differ.

**What is left.** The command sees only sequencers that run. So it does not cover 0.3.0's own command, nor a sequencer that comes up with 0.3.0 within one `idle_lease` after the move was resumed. Both take this
release two steps back, which the manual rules out. We looked for a guard in the log itself. 0.3.0 waits for the longest `move_lease` ever committed, so raising that would work, but it never falls again, and
every later step of the move would wait minutes. An entry that 0.3.0 cannot read is one that 0.4.0 cannot read either.

**Test.** `TestAMoveGoesOnOnlyWhenARolledBackSequencerHasOutlastedTheLeases`. The case runs the real 0.3.0.

**Cost.** None without a sequencer of 0.3.0.
