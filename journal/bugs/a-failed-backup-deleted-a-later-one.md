# A failed backup deleted a later one

Found by the tools' tester, a model, while trying to break our fix for vault/11 and vault/13. It was never released.

**How it showed.** A run hung. The operator moved the place aside, and made a good backup under the same path. The hung run then got SIGTERM, and deleted the new backup.

**Cause.** We had let a failed run use the sweep that follows a commit, which removes every object of its own and earlier runs that a manifest does not name.
Its proof rests on run numbers that only grow, and on a conditional write just before. A failed run has no such write, and the numbers start again in an empty place.

**Fix.** A run numbers its objects from a random start, and a failed one removes only those numbers. That also stops a late write from replacing another run's object.
0.6.0 reads such names, since it allows any number of digits. Rereading the root first would not do: two first runs have the same root until one commits.

**Test.** `TestFaults/the_place_is_started_afresh`, which fails without the fix.

**Cost.** Each name has up to eleven more digits.
