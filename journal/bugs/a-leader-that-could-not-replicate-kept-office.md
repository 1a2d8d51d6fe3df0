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
A reviewer, a model, saw gaps of 4.7 to 7.6 s in single runs.

## A slow link, and followers of 0.4.0

That left a leader in office if it committed something every 3 s. An update takes three rounds, so with entries 1.5 s late the simulated log signed fewer than 20 heads in 30 s, for as long as the fault stood.

A leader now times its rounds, and asks once it has spent 3 s on rounds of a second or more. A follower gets half the time that the round has had, for as many bytes in all as the leader had to send. The time is a further last field. A round is at most 4 MiB,
so a leader that moves much data at the pace of every link is not deposed. A follower is unfit for 3 s after a write of 250 ms, since slow disks make slow rounds too. The change still only drops messages.

A follower of 0.4.0 refuses the bytes as an unknown call, but only once it has read them all. That refusal now counts as their arrival, so one upgraded follower is enough.

`TestALeaderOnASlowLinkStandsDown` and `TestAStuckLeaderStandsDownBesideOneFollowerOfAnEarlierRelease` fail without these. `TestASlowLeaderStaysWhileNoOtherWouldBeQuicker` fails if the follower gets the full 1.5 s, and `TestALeaderStaysWhileItsFollowersDisksAreSlow` if it
forgets a slow write. Our first version of the last passed either way, since its proposals did not overlap. `TestStuckSeeds` now delays entries too, and passed 100 fresh seeds from 7200000.

On real processes we held a leader's link to 100 kbit/s for 30 s, four times. That did not show the bug: before the change, updates already came back after 5 to 7 s. So the fix has been shown only in the simulation.
It costs a few more bytes in each call between sequencers, and an election where a leader is slow for some other reason while its followers are not. Not measured.

**What is open.** A stuck leader stays if all its followers run 0.4.0, as a leader of that release does. None of its calls makes one follower send bytes to another, so the leader cannot learn whether they would do better. We weighed standing down on trust.
If every link is bad, no heir can commit, and the log then loses its leases as well as its updates. The state ends when a second sequencer is upgraded. `TestAStuckLeaderStandsDownThoughAllItsFollowersAreOfAnEarlierRelease` is expected to fail.

The helper for servers in the last session, a model, read that again and left it. The one other way that it saw is to stand down once on trust, and take the office back if no heir commits. But an heir of 0.4.0 never stands down, so that cannot be undone.
It would trade a fault that 0.4.0 has too, and that a restart ends, for a new way to lose lookups.
