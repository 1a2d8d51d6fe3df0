# Sign-ups starved while a seal padded the log

Case move/04, class 2. Found by the move tester, a model.

**How it showed.** With a period of two seconds or more, sign-ups hung and ended as unknown for as long as `migrate seal` added empty entries.

**Cause.** A write is checked at a head, and the leader admits it only within 16 epochs of that. A replica rests a twelfth of a period between its rounds of updates. Padding makes epochs so fast that one rest
outlasted all 16. A write that was ruled stale was checked again at once, which put it at the start of the next rest, every time.

**Fix.** After a stale verdict the replica takes no rests for as long as a write may last. We weighed two others. Skipping only the next rest can still starve a write behind another's round. Having the leader pause the
padding would let steady sign-ups slow it to 16 entries a period. A wider window would change what sequencers must compute alike.

**Test.** `TestSignUpsGoOnWhileALogIsPadded`. Its first form, with one sign-up at a time, passed without the fix: a lone write finds no rest under way.

**Cost.** During padding a replica calls the leader once for each update that finds no round under way. Not measured.
