# An unattached copy kept an erased value after a restart

K2, found by a reviewer, a model, [by reading](seven-leads-found-by-reading.md).

**How it showed.** A replica restarted between installing a copy of a partition and attaching it, and was then no longer given the partition. No erasure reached those files, and they stayed until the new holder had vouched.
That wait has no limit, and `erase` exited with 3 throughout.

**Cause.** Files outside a store's range went by the rule for a hand-over. That rule keeps a cell's votes on its disks, so it asks the cell's new holder for the giver's last epoch.

**Fix.** Such files now go, before any gain, once a replica of any cell that keeps the partition vouches for all that they hold.

**Why it is safe.** Ballots, stocks and vouches go by the manifest, so nothing rests on files outside it. Either the partition never entered the range, or it left on its new holder's vouch. The files can matter only if
every other copy has been lost since, and the vouch rules that out. If no replica can vouch, they stay, and the erasure stays unconfirmed. Files that do not say how far they go need a vouch for the store's last epoch.

**What we weighed.** We had thought that a fix needed a stored mark that no vote had rested on the files. That is a new format, which 0.6.0 would leave stale, and it would delete a last copy unchecked.

**Tests.** `TestAnUnattachedCopyKeepsNoErasedValueAfterARestart` has lost its mark. `TestACopyThatIsNoLongerWantedGoesWithoutAHandOver` demanded the opposite in the same set-up, so its peer is now down.
`TestStrayFilesGoOnlyOnceSomeKeeperVouchesForThem` has keepers that are behind, damaged or giving the partition up.

**Cost.** One vouch by another cell. A keeper whose disk hangs delays the first gain by a minute.

**Why there are two attempts.** We weighed one attempt with growing patience, and kept the two. Before the gains, a keeper that hangs would cost each partition up to 15 minutes, which is [pages/03](resharding-waited-on-a-hung-donor.md) again.
After the gains, the erased value would stay until they end, which is this bug. One attempt that is skipped after a failure needs the same flag.
