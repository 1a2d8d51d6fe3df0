# A reseed forgot a removed server

The lease package's notes admitted it, and the tester of the suspects, a model, showed it as suspects/02. Class 1.

**How it showed.** A lookup server froze with its clocks and was removed. After a reseed the move ended with no `--is-off`, and the server gave a replaced key to a phone whose clock was as far behind.

**Cause.** Only the sequencers knew an unlisted leaseholder, and a reseed takes its leaseholders from the layout.

**Fix.** `init` keeps each removed replica and lookup server in the layout's `former_servers`, and a reseed enrols those too. It also adds the leader's unlisted leaseholders, which covers servers that 0.7.0 removed.
It drops a name only when the leader says that it has released that server, and only in a revision that changes the log's servers anyway.

**The argument.** A server gets its first lease only while some layout lists it. Each later layout lists it or remembers it, until a leader has taken its resignation or the operator's word. So a reseed enrols every server that the lost sequencers still waited for.
One gap is left: a server that 0.7.0 removed, if the sequencers are lost before this release's first `init`. The changelog has that step.

**What a tester of the fix, a model, found.** One `init` by 0.7.0 dropped the names again. A new format for `cluster.json` would stop that release's nodes too, in the middle of a roll. So `secrets.json`, which no node reads, has a new format
while any name is remembered, and that `init` refuses the folder. The tester's script demanded that it succeed, so our copy lets it fail and changes nothing else. The command that `reseed` prints also failed outside a move, and when repeated.
It now succeeds, which `is_off.txtar` checks.

**The other design.** The leader could send its leaseholders to the replicas, which a reseed already asks. That needs a new file on each replica, and misses a server that is removed while the sequencers are down. We did not build it.

**Cost.** After a reseed, a move also waits for the last servers to be removed although they resigned, until the operator declares them off. `reseed` prints that command. `init` makes one more call to each log's leader.

**Tests.** `TestRemovedAndReseededSeeds` teaches the simulation the fault, and fails with the planted bug `forgotten-server`. `TestALogNamesTheServersThatItHasLost` and `TestAFormerServerIsForgottenOnlyOnTheLeadersWord` cover `init`.
[The seeds and cases](../leases-after-the-fixes.md) are listed together.
