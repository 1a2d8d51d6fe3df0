# One quick round saved a leader whose link kept stalling

K66 said that a leader on a poor link once stayed for 29 s, and that the fix addressed an unproven cause. An unrelated change shifted the schedule of `TestALeaderWhoseLinkKeepsStallingStandsDown`, and one of its seeds failed.
We ran 60 seeds on the code before that change: 24 of 120 runs failed. The test's four seeds had been lucky.

**Cause.** A leader forgot a follower's passed trial if it had had one quick round meanwhile. A stalling link is quick between its stalls, and the fix of K12 had made the trial last a second. So trials mostly straddled the end of a stall.

**Fix.** A passed trial counts for five seconds, and the leader stands down at its next slow round within those. One whose link has recovered has none, and stays. All 120 runs pass, with the test unchanged.

**Safety.** This changes only when a leader stops counting its followers' answers.

**Cost.** If every link stalls, with over a second between stalls, the lead passes on more often. The quorum's tester, a model, counted four changes in 70 s where there had been none, and as many heads.
