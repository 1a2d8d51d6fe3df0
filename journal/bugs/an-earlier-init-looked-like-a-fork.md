# After one `init` of 0.4.0, nodes refused every later change

**Class 2, made in this round** by [the revisions' digests](nodes-ran-on-old-or-damaged-files.md). The lead, a model, found it while checking the changelog's "a server can go back" on [real folders](../earlier-releases.md).

**How it showed.** A folder was upgraded, started once by 0.4.0's `up`, and upgraded again. `migrate start` and `cohort freeze` then said that two folders had changed the cluster, and each node kept its
earlier configuration. It would have refused a key's rotation too. Running the old `init` once by mistake is enough.

**Cause.** 0.4.0 saves the manifest at every `init`, without the fields that it does not know. It sees no change, so the number stays, and the digest does not.

**Fix.** A revision has a second digest, of the fields that 0.4.0 keeps. A folder whose digest under that number is either one comes from it.

**What lost.** Taking a file with no digest as unknown is shorter, but a real change by a colleague's old program would then pass, and could undo a rotation. Using only the shorter digest would not
tell two rotations of the authority apart.

**Our first fix was half of one.** The trails tester, a model, showed two holes (trails/04, class 3). It compared in one direction only, so nodes that had been given 0.4.0's file refused a copy of the folder that had not. We had seen that and
called it fair. And a field that was added an hour later, the earlier notices, was missing from the shorter digest. A manifest now remembers both digests of each revision. The tests' stand-in for 0.4.0 keeps the fields that it knows,
where it used to drop those that we remembered.

**What is left.** A node on 0.4.0's file cannot tell apart two later changes that differ only in the authority. 0.4.0's `init` also drops the earlier notices, which the changelog says.

**Tests.** `TestAnInitOfTheLastReleaseThatChangesNothingIsNoFork` and `TestNodesThatWereGivenTheLastReleasesCopyFollowTheFolderThatWasNot`. `TestTwoFoldersThatEachAddAnAuthorityAreToldApart` holds the other side.
The rolling upgrade missed the bug because it goes back without running `init`.

**Cost.** One more hash each time a file of `config/` is read. Not measured.
