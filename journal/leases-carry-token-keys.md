# Leases carry the token keys, and a sealed log takes a lease

## The problem

Two limits of class 1 were known, and had no test.

- A server whose whole disk went back trusted a token key that had since been dropped. In 0.5.0 it asked its log's sequencers at each start, and exited if most objected. That missed a follower
  that reaches no sequencer, and every server of a sealed log whose sequencers were dismissed. A leaked key could write through the first, and read every past value from the second.
- A sealed log's replica read the erasures from later logs once after each start, and then polled. If the polls failed it went on serving, so one that was cut off showed erased values for ever.

Both are a server acting on old knowledge with nothing to bound its age, which is what leases are for.

## Options

| Option | Why not |
| --- | --- |
| The leader refuses a lease or a write to any server at an earlier revision. | Every change of `config/` would stop the servers that it had yet to reach. |
| The same, but only if the server trusts a key that the leader lacks | A `drop` still stops every user of those servers until their files arrive. |
| Record the revision of the last drop in the manifest. | A cluster that dropped a key under 0.5.0 has no such record. |
| Commit the keys through Raft. | It needs a new format of command, and so two releases. |
| **Refuse only the tokens of the dropped key.** | Chosen. Nobody else is refused, so it needs no grace period. |

We compared these by argument, and built only the last.

## The design

- A verified token names its key by fingerprint, or its identity provider. That *use*, with the revision that trusted it, travels with each request that is passed on, and with each write to the leader.
- Each lease names the keys of the highest revision that the leader knows of. A node keeps the highest that it has read or heard, and refuses a use that this revision lacks, unless the use is of a later revision still.
- A sequencer polls its peers for their keys. It grants no lease, and takes no user's write, until most sequencers have been heard since it started.
- A sealed log's server renews a lease from the running log. A replica's renewal also reads the erasures. The lease lasts one `idle_lease` from before it was asked for, by both clocks.
  Only an answer that shows a value before the tombstone needs it.

The check at each start, with its exit, is gone. So is the separate poll for erasures.

## The argument

Suppose that the revision which drops a key has reached every sequencer, and that afterwards any servers, and a minority of the sequencers, start from older files.

1. Any leader has heard most sequencers since it started, so it knows that revision.
2. Every write passes the leader with its key. So none is saved, whatever the server believes, even if its memory was restored too.
3. A server of an unsealed log answers nothing after a start until it has had a lease, and it learns the keys before it records that lease. A relayed lease is requested after the relay was asked.
4. A lookup server that is still loading has had no lease, but only relays. The holder checks the key.
5. A sealed log's server starts with no lease, and checks the key again after waiting for one. A lookup server needs a lease of its own, since the replica that gives it earlier values sees no token.

For erasures: a lease that runs at time t was asked for after t minus `idle_lease`, and its renewal withheld every value whose erasure was recorded before that. The lease is read before the label's record is.

Another node's word only withdraws trust. A stolen sequencer could name a high revision with no keys, and servers would refuse tokens until they restart. It could already halt its log.

**Silence.** With every later log down, a sealed log still proves heads and tombstones, and closes the history of an owner who has missed no version. An owner who has missed one waits for the running log, as
its `Monitor` does anyway. A recovery reads folders, and needs no lease. We first meant to put the lease on the existing gate for erasures. That gate holds back every closing, so the new log's outage would have stopped the whole wave.
Our first version also wanted every later log read, and a test of recovery failed: a dead log that was still in the cluster file kept the sealed one from serving. A replica that has read the whole chain once since
it started now renews from the log that recovered the dead one.

**The roll.** Sequencers are upgraded last, so a new server meets a leader of 0.5.0 whose leases have no keys. It then asks that leader once, by the call that 0.5.0 used. That takes the leader's word where 0.5.0 took a majority's.
If no replica of the running log knows the new call for a lease, reading the erasures counts as one. New sequencers still answer the old servers' question.
We broke this at first. The set of keys gained a binary format for leases, which silently took that call from JSON to binary, so a new replica under an old leader never caught up. `TestRollingUpgrade` passed,
because it upgraded the sequencers first. Another engineer, a model, found it by rolling in the manual's order.

## What is left

[A review](a-review-of-the-safety-core.md) says what became of each of these.

- A sealed server that has old files and has never reached the running log still shows a dropped key whether a label has a tombstone. We thought that refusing that would make sleepers depend on the new log. It is [now refused](no-token-before-a-lease.md).
- A running server that has not been given the new files lets the key read until its next renewal, a sixth of a lease later. If it is cut off first, the key can read past versions there until it hears from the leader.
- A replica that was cut off before it saw the seal needs no lease for past versions. `erase` fails and names it.
- The sealed lease goes by the server's two clocks alone. A frozen machine that is also cut off serves for the rest of the lease after it thaws.
- The registrar takes no lease, and goes by its own files.

## Tests and cost

`simtest/tokenkeys_test.go` has a test for each step of the argument, and `TestTokenKeySeeds` runs them amid other faults. `TestAServerWhoseWholeDiskWentBackTrustsNoDroppedKey` expected the exit, and now sends
a real token to the restored process.

A lease grows by about 35 bytes a key, and 45 more. A request that is passed on grows by about 35. Each sealed server makes one more call every five seconds. These are by arithmetic, and we measured none of them.
