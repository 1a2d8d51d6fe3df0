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

## Open

Two bugs came with the fix or grew with it. Both were found too late for a change to what a phone checks, with its review and seeds.

**An erasure in the middle of `Own` (class 1).** Seed 7096438 of the search found it. It passes on the commit before the fix and fails on the fix. `Own` searches and sees `key 3`, the label is erased, and the log then says that this version's bytes are gone.
`Own` used to ask for one more, meet the erasure's mark and search again. It now ends, and returns `key 3` from its search. A recovery that loses both `key 3` and the erasure then gives that device `key 2` with no flag.
If it loses the sign-up too, `Monitor` accuses the log of a wrong copy. By reading, the state has no digest for that version, so nothing is left to compare. The likely fix is to ask for one more whenever the last version read is erased.
`TestARevivedKeyIsFlaggedThoughTheLaterOneWasErasedDuringOwn` shows it. It has not been tried on real processes, where a recovery also applies the trail of erasures.

**A window of a few round trips (class 3).** Case lastphones/02, found by the lastphones tester, a model. With a `window` of 1 s and a link of 400 ms, `Monitor` took 5 to over 40 s, against 3 to 5 s before the fix. With 3 s and 1.2 s both were slow.
No version went unreported. Probably each new distinguished entry makes the owner search again. `TestMonitorEndsBesideAThiefThoughEachRoundTripTakesAWindow` shows it.

We kept the fix, since the old bug was worse: with default settings and no fault, a thief could keep every forged version from being shown.
