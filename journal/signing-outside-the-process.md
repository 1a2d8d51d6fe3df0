# Signing outside the process

## The problem

Every sequencer held the log's key in a file, and signed each head inside Raft's `Apply`. That works because the signature is
a pure function of committed state. A key in an HSM or a key service breaks it three ways: a call can be slow, it can fail, and
ECDSA there is random (Vault 2.0.1 and SoftHSM 2.6.1 both). `Apply` may not wait or fail, and each sequencer would publish other bytes.

## The design

A log with a signer has two commands in place of `Roots`.

1. The cells vote, as before. The leader commits `Decide`, which fixes the pending epoch's states. Meanwhile most witnesses reserve the root.
2. When both are done, the leader has its signer sign the size and root, and verifies the result against the log's configuration.
3. It commits `Signed`. Applying that command makes the head. Only `Apply` puts a head in the view or the feed.

Between the two, the epoch is still *pending*. So the cursor, leases, votes, trimming, reseeding and recovery see a state that they
knew already: an epoch that has ended and awaits its head, for however long. `Roots` is now `Decide` and then the same last step.

## The argument

**One size has one root.** The signer is asked for a head at one place, after `Decide` has been applied at the asking leader, and so committed.
The root is a function of the frontier, the pending header and the decided states. `Decide` refuses other states for a decided epoch, and
only `Signed` ends that. So every leader that ever asks for this size, deposed or paused or new, asks for the same root. A leader that
inherits a decided epoch takes no new vote. That is what every sequencer did with a committed `Roots` that it had yet to apply.

**A restore cannot fork it.** No leader asks before it is cleared, and before most seats hold that very root. A new leader reserves again, even if the epoch is
decided. So each signature, released or not, is covered by a reservation, as before. `Decide` may now be committed without
a reservation, but it releases nothing. If the witnesses hold another root, the log stays stuck and unsigned, as it did with the same votes.

**A signature is committed before anybody sees it.** Until `Signed` is applied, it is only in the signer, the leader's memory and the Raft
entries. Two leaders may both get one. The first `Signed` to be committed wins, and the second is refused, since nothing is decided then, or
another chain is. Two signatures over one size and root would be no fork. The rule matters for another reason: a node that holds a head which the
sequencers lack halts the log. `Judge` is unchanged, so a head that leaks early (from the signer's own records, say) and is reported in that window halts
the log too. Whoever can read those can usually sign.

**A wrong signature is never committed.** Replicas would refuse that head for ever. The leader verifies; `Apply` does not, since it trusts the leader with the roots too.

**Nothing is lost while the signer is away.** The pending epoch is in the Raft log and on most cells' disks, and is not trimmed before its head. No update is
confirmed before its head. Leases go on, so lookups do, until the head is older than `max_behind`.

**Stored snapshots do not change.** They are taken just after `End`, when nothing is decided.

**A reseed signs again.** The replicas may lack a head that a lookup server or a phone has, and the new sequencers then get another signature for it. So:

| Place | Was | Is |
| --- | --- | --- |
| A repeated `final` record (the seal, the successor's own watch, a recovery) | Bytes | Size and root, in the one place where a replica compares records. The first stays. |
| A receipt's final head against that record | Bytes | Size and root. The receipt is drafted from the recorded bytes. |
| The replicas' tips in a reseed | Bytes | All but the signature |
| Phones, witnesses, the auditor, notices, statements, `Judge` | Size and root | Unchanged |

An auditor's own key stays in a file, so its signatures stay deterministic.

**Who leads.** Each sequencer tests its signer with a meaningless endorsement whenever a second has passed without a call. A call that fails, gives a wrong signature or
takes over 1 s is *trouble*, which `status`, `/readyz` and a gauge show. After 3 s of it, a leader hands over to a fit follower whose signer is prompt, or at least works where its own does not.
Slowness is subject to the budget for changes of leader, and failure is not. A follower whose signer fails says that it is unfit, so an outage of the whole service does
not send the lead round. A call is given 10 s, and not 1 or 2, so that a service which is slow everywhere only slows the log.

An HSM prevents theft. It does not stop a subverted sequencer from asking for a fork.

## Why two paths

A log whose key is in a file still commits `Roots` and signs in `Apply`. We wanted one path, and could not delete this one:

- A leader of 0.6.1 commits `Roots` and never a signature, and its followers cannot apply `Decide`. So a rolling cluster needs the old path in both directions.
- A stored Raft log of any release has `Roots` commands to replay.

Given that it stays, switching file keys over once every sequencer has upgraded would add a state (the switch) and a commit to every head, and remove no code. The paths differ by one
branch in `commitRoots` and one in `Apply`. A log with a signer is always new, so no old sequencer meets the new commands. To keep the rarer path tested, `-signers` runs any simulated test with it.

## What a head costs

Simulated mean time from the end of an epoch to its head, with a signer that takes 1 ms (`TestASignerDelaysAHeadLittle`):

| Design | One site | Three regions, 70 ms apart |
| --- | ---: | ---: |
| Key in a file | 8.9 ms | 288 to 307 ms in six seeds |
| Signer, `Decide` beside the reservation | 10.9 ms | 354 ms in one |
| The same, and the news of `Decide`'s commit waits 20 ms for `Signed` | 10.4 ms | 302 to 319 ms in six |
| In place of that, calls with no entries overlap the rest | 10.0 ms | 290 ms in all six |

On real processes on one machine, 100 heads of an idle log took a mean of 10.3 ms with a key in a file, and 12.6 ms with SoftHSM, of which 1.7 ms was the signer's.

The floor is the signer's own time, if the witnesses are as far away as the followers, and otherwise one more commit. We guessed wrong twice. Overlapping the
commit with the reservation was not enough: Raft sends each follower one call at a time, and the bare news that `Decide` was committed took that call for a round
trip. Holding that news back (`ExpectProposal`, in the commit "Let a sequencer sign through a signer outside its process") passed one seed by luck, since
other empty messages took the call just before `Decide`. So no message without entries takes it now. One may be overtaken by entries, which Raft allows of any message.
`OverlapsNotices` is on only with a signer. It would probably help every log across regions, but would change the timing of all of them, so that is left for a change of its own.

## Rejected

- **Signing before any commit,** with the reservation as the only guard. It saves a commit, but a log may have no witnesses, and "nothing is signed that is not committed" would go.
- **A head without its signature in the state,** which keeps `Roots` as it is. Every reader of the latest head would need a guard.
- **Each sequencer signs for itself,** off the applying task. The feed would then depend on every signer, and replicas would hold different bytes as a rule.

## Tests

`TestSignerSeeds` is `TestSeeds` with random signatures, ailing signers, and leaders that are cut off or lose power as they get a signature. Every node's head is watched:
it must verify, and be the only signature of its size. Two planted bugs, `uncommitted-signature` and `unverified-signature`, must be caught by that watch.
