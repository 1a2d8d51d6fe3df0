# A clock hid an erasure of 0.6.1

Found by reading.

**How it showed.** A recovery lacked a killed or failed erasure of release 0.6.1, whose operator's clock was fast. When the record turned up, `erasures` exited with 0, and nobody was told to repeat it.

**Cause.** Such a record has no starting heads, so its time was compared with the fill's.

**Fix.** We deleted the three comparisons. An incomplete record with no heads, which a fill lacked, counts as missed unless it lists none of the abandoned logs. Nothing could show the true order, so this is the safe branch.

**Cost.** An erasure that 0.6.1 left unfinished after a recovery also counts as missed, and holds up a move until it is repeated or withdrawn. So does an incomplete repeat by 0.6.0.

**Test.** `TestAFastClockHidesNoErasureOfRelease061ThatARecoveryLacked` failed before the fix.
On real processes, with a record that we had edited into that release's form, `erasures` exited with 0 before the fix, and now exits with 3. No seed draws this fault.
