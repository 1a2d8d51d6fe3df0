# A leader whose entries got nowhere kept its office

Find ledger/03, class 2, in 0.4.0 too. A tester of the core under load, a model, found it.

**How it showed.** The leader's link lost every full packet, as with a wrong MTU. No head was signed, every update failed, and the leader never changed. Killing it ended that at once.

**Cause.** Heartbeats are small and have a connection of their own, and they alone keep a leader in office. Nothing watched whether its entries were committed.

**Fix.** A leader that has had entries waiting for 3 s, with no commit, asks its followers whether they would do better. Each sends as many bytes to the others, and counts those whose disks do not hang. If one reaches a majority without the leader, that ignores its followers'
answers and all pre-votes for 5 s. So Raft's own check of the quorum deposes it, and another is elected, though the old one has the longest log. A hand-over would not work, since the heir cannot be brought up to date.

It asks first because a leader that commits nothing still grants leases. If the followers' disks hang, one of three is down, or every link is bad, standing down would leave no leader, and end lookups as well as updates.

**The argument.** The change only drops messages, which Raft bears at any time, so it cannot touch safety. A wrong verdict costs an election and at most 5 s. The trial has half the time that the leader had, so a lead does not go round a group whose links are all too slow.

**What failed.** We first asked by a call of its own. That passed in the simulation and failed on the real case, since every call has its own connection and a TLS handshake fills a packet too. The question now goes with the heartbeats, as a new last field of their
request and answer. A sequencer of an earlier release passes over it, and so counts as unfit. The test now loses everything but the heartbeats.

**Tests.** `TestALeaderWhoseEntriesGetNowhereStandsDown` fails without the fix. `TestALeaderThatCommitsNothingGrantsLeasesWhileNoOtherWouldDoBetter` and `TestALeaderStaysWhileItsFollowersDisksHang` fail if it does not ask first. `TestStuckSeeds` teaches the simulation the fault, and passed 400 fresh seeds from 930000. The case passes with three sequencers, with five,
and with packets lost only on the way to the other sequencers.

**Cost.** Five bytes in each call between sequencers, and up to 8 MiB between each pair of followers every 3 s while nothing is committed. Updates wait about 5 s for this fault. Not measured.
A reviewer, a model, saw gaps of 4.7 to 7.6 s in single runs. A leader on a slow link that commits something every 3 s still stays, and so does a stuck one whose followers cannot form a majority of this release.
