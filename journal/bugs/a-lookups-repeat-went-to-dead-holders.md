# A refused lookup's repeat went to dead holders, and not to a good stand-in

**Found by** a tester, a model, who also proposed the repair. It was a regression from 0.7.0, made in b55b24d6.

**How it showed.** Of two regions of four lookup servers, two near ones and all the distant ones were dead. One of the two survivors was then cut from the voters.
For as long as that lasted, the edge missed 2 to 5% of its lookups, in nine of nine trials. An edge of 0.7.0 beside it missed one at most.

**Cause.** Once over half the servers are absent, `passedOver` leaves a label's absent holders out of its result. After the stand-in had refused,
`choose` took those holders for present, and kept the last try for them. So the other survivor was never asked.

**Fix.** A holder gets that try only if it is not absent. The tester's script now counts no miss once the cut is three seconds old, and the edge makes 1.04 tries a lookup, against 1.1 to 1.2.

**Test.** Without the fix, `TestARefusedLookupIsRepeatedAtAStandInAndNotAtDeadHolders` misses about 70 of 1,000 lookups, one for each refusal.
Its dead servers must refuse connections at once. Our first version had silent ones, and passed without the fix.

**Still open.** Lookups in the cut's first second can [wait for a loan](a-stand-in-waits-for-its-loan-while-most-servers-are-dead.md).
And as the distant holders die, the edge usually misses one lookup, probably because all its three tries go to dead holders. No test shows that yet.
