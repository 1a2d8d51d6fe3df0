# An edge asked a distant holder before a near stand-in

**Found by** a tester, a model.

**How it showed.** Each of two regions, 300 ms apart, had three lookup servers, and two in the edge's region died. A fifth of that edge's lookups then took
over 300 ms (75 of 355, and 74 of 382). For an edge of 0.7.0 beside it, 0 of 653 and 3 of 650 did. No lookup failed.

**Cause.** The relay's `tiers` puts every region's holders in the first tier, so a stand-in was asked only once the distant holders were absent too.

**The same mistake elsewhere,** found by reading. A flooded label goes round a stretch of four servers, and that was cut from the list of all regions' servers. With unequal regions, or more than four,
some stretches had no near server. With 4 servers at home and 12 abroad, 1,481 of 4,000 lookups of one label went abroad, with no fault at all.

**Fix.** A lookup's first attempt goes to a near stand-in if no near holder is present. The stretch is cut from the near servers alone.

One server could then take its whole region's lookups, which is why this was left open. So a stand-in is passed over while its window is full, and one that cannot
borrow leaves the lookup to a distant holder. Its own labels' lookups wait for that window, and so come first. We did not use a count of the absent servers, as the rule for one region does:
two of three is already most, and a count says nothing of the load.

Syncs and monitoring still go to a distant holder first. A stand-in would pass those on to a holder anyway.

**Tests.** Without the fix, 103 of 1,000 lookups wait for the other region in `TestANearStandInIsAskedBeforeADistantHolder`, and `TestAFloodOfOneLabelIsSpreadWithinItsRegion` fails as above.
`TestADistantHolderAnswersWhatANearStandInCannot` guards the way out.
