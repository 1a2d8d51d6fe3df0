# A thief who kept writing outran the owner

Case satchels/04, class 2. Found by the tester of satchels, a model.

**How it showed.** Another holder of the owner's token saved an update in every epoch, and the phone was on a slow link. `Monitor` and `Own` never returned, so the user was shown none of about 500 forged versions.

**Cause.** An owner is up to date when it knows as many versions as a search has shown. It always asked for one more than that, got it, and so needed a new search, which was ahead again.

**Fix.** In a running log, a round that is behind its search asks only up to that search. The examples, which merged and tried again for ever, now give up after ten conflicts.

**Argument.** The call ends as of its search's head, as it would have if the later versions had come a moment after it. The next call's first round asks for what follows. If monitoring stalls at a distinguished entry
with a later version, the owner is level with its search, and asks for one more as before. Sealed logs and the logs' own records are read as before.

**What is left.** A thief who wins every race can still keep the owner from saving, until the account service revokes his token.

**Test.** `TestAnOwnerCatchesUpWithAThiefWhoNeverStops`. The examples' bound was checked with the tester's script, in Go only. Seeds 6,620,000 to 6,634,999 of the search pass, and a model that had not written the change reviewed it.

**Cost.** None. It saves one question.
