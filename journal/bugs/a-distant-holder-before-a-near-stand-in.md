# An edge asks a distant holder before a near stand-in

**Open.** Found by a tester, a model.

**How it showed.** Each of two regions, 300 ms apart, had three lookup servers, and two in the edge's region died. A fifth of that edge's lookups then took
over 300 ms (75 of 355, and 74 of 382). For an edge of 0.7.0 beside it, 0 of 653 and 3 of 650 did. No lookup failed.

**Cause,** by reading. The relay's `tiers` puts every region's holders in the first tier, so a stand-in is asked only once the distant holders are absent too.

**Fix.** None was tried, for lack of time. The near stand-ins could come before the distant holders, but one server would then take its whole region's lookups.

**Test.** `TestANearStandInIsAskedBeforeADistantHolder` is an expected failure. It passes its step with one server lost. With two, 103 of 1,000 lookups wait for the other region.
