# After one `init` of 0.4.0, nodes refused every later change

**Class 2, made in this round** by [the revisions' digests](nodes-ran-on-old-or-damaged-files.md). The lead, a model, found it while checking the changelog's "a server can go back" on [real folders](../earlier-releases.md).

**How it showed.** A folder was upgraded, started once by 0.4.0's `up`, and upgraded again. `migrate start` and `cohort freeze` then said that two folders had changed the cluster, and each node kept its
earlier configuration. It would have refused a key's rotation too. Running the old `init` once by mistake is enough.

**Cause.** 0.4.0 saves the manifest at every `init`, without the fields that it does not know. It sees no change, so the number stays, and the digest does not.

**Fix.** A revision has a second digest, of the fields that 0.4.0 keeps. A folder whose digest under that number is either one comes from it.

**What lost.** Taking a file with no digest as unknown is shorter, but a real change by a colleague's old program would then pass, and could undo a rotation. Using only the shorter digest would not
tell two rotations of the authority apart.

**What is left.** If the nodes are given 0.4.0's file, and the next change comes from another copy of the folder that never had it, that still counts as two folders. The message gives the way on.

**Test.** `TestAnInitOfTheLastReleaseThatChangesNothingIsNoFork`. The rolling upgrade missed it because it goes back without running `init`.

**Cost.** One more hash each time a file of `config/` is read. Not measured.
