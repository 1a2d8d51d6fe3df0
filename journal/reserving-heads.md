# Witnesses are asked before a head is signed

## The problem

In release 0.5.0 a witness only followed the heads that the log had signed. Two forks were known, each with a test that was expected to fail.

- Most witnesses stop at about the time of a backup. The log goes on, is restored, and the witnesses clear it.
- The log is restored together with its witnesses.

[An earlier entry](bugs/a-stale-witness-cleared-a-fork.md) proves that no rule closes these while a log signs without its witnesses, and while a
blackout of every site needs nobody. A review of the known issues, by a model, proposed giving up both premises. It also traced three more limits to them:
a first bundle could start a log afresh, a recovery could not tell whether its last epoch had been confirmed, and an abandoned log went on signing.
Separately, a witness over 300 ms away could never clear a cold start, since the call to it timed out.

## The rule

1. After the cells' vote, and before it commits the roots, the leader has most witnesses store the head's size and root.
2. A witness takes a reservation only if it can compute that the reserved log contains the latest head that it holds.
3. The sequencers commit a *panel*, with one *seat* for each witness. A seat is a name and a random number that the witness draws at each start. Only seats count.
4. A change of the panel lasts up to the first head that was not yet committed when the change was. Until then a head needs most new seats, and also most
   old seats or a witness of every old name.
5. A cold start needs most seats, old and new, to hold nothing beyond what the sequencers have committed. Otherwise it needs the operator's word.

## Why it holds

**No two roots of one size.** Two copies of a log that share a panel need two majorities, which share a seat. A seat is one process, which has forgotten
nothing, and by rule 2 its reservations lie on one branch. A copy that changes its panel first needs the old panel's consent to a head of its own.

**No restored log starts.** Take a backup whose last committed epoch is E, and say that the log later signed a head beyond E. If the panel was unchanged at the first such head,
most of its seats reserved that head. If it had changed since the backup, that head was still inside the change, by rule 4, and the same is true. A backup from inside
a change has two lists of seats: that head needed the old list if the change was still under way or had been replaced, and the new list otherwise. So any majority that
answers the restored log includes a seat that holds more than E. A witness whose disk was restored has restarted, so it is not that seat.

**When most witnesses restart,** their seats can never answer, and a witness of every name stands in. Each old seat has then either taken the new head or been succeeded by another process.
It can mislead a restored log only if it still runs beside its successor. So the assumption is that fewer than half of the witnesses run twice.
On the operator's word, witnesses of most names are enough. That word is then the assumption that none runs twice.

**A head of exactly E** may have been signed and lost. The restored log computes the same root, or gets no reservation. But a phone may hold
that head, with tombstones in it. So if any witness has reserved it, the leader grants no lease until it is signed again.

**An honest log is never wedged.** What is reserved is a function of a committed epoch that most cells have on disk, so the next leader reserves the same root. `reseed` starts
from that epoch too, and takes the panel and any padding from the witnesses. A witness that holds a reservation which lost is freed by the first signed head of at least that size.
A witness that is behind catches up from the replicas, by a call that needs no lease.

## What we chose, and what lost

| Question | Chosen | Rejected |
| --- | --- | --- |
| When a restarted witness counts | When the sequencers have committed its seat | A flag in the witness that a reservation sets. It needed three more mechanisms: a nonce against a deposed leader's late request, the rule of recency against replaced witnesses, and a record of incarnations among the witnesses against clones. The panel does all of that, and the rule of recency is deleted. |
| One witness is down and another restarts | Updates wait for the third, or for the operator's word | Seating it at once. If it is a clone, its original and the silent witness are a majority that knows nothing. Three sequencers have the same limit. |
| Proving an extension | The leader sends the entries since the witness's last head, from the last 512 | Proofs from replicas on each head, which put a third role on the path. |
| Padding before a seal | Commit to a run of empty epochs with one timestamp, and reserve its last root | An allowance of sizes with no root, after which a power cut in a padding needs the operator. Unsigned heads in the feed, which replicas of 0.5.0 refuse. |
| A log's first start | `init` is the operator's word, for an hour | A `vouch` at every first start. It would close that hour too, but every script that creates a log would then contain the one command that must never be scripted. |
| Upgraded logs | The operator runs `keyferry reserve` | Starting once every node is upgraded. That would end rollback, and make a single witness a single point of failure, with nobody asking. |
| Most witnesses lost | Empty ones under the same names, with no further command | A command to force new names. `init` refuses to drop most names at once, and says this. |

None of the rejected designs was built, except for padding with one reservation for each entry.

## What it costs

These are the mean times from the end of an epoch to its head, over 100 heads of an idle log under `keyferry up --period 100ms`, in three alternating runs.
All nodes shared three cores and one disk of a busy machine, so compare only within a column.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 0.5.0, three witnesses | 9.5 ms | 13.2 ms | 9.5 ms |
| Now, no witness | 8.7 ms | 11.6 ms | 9.8 ms |
| Now, three witnesses | 14.9 ms | 18.0 ms | 13.3 ms |
| Of that, waiting for the witnesses | 5.2 ms | 6.6 ms | 4.5 ms |

So a reservation adds about 5 ms here, plus the round trip to the second nearest witness. The witness replaces its file, which takes two syncs. Writing in place would save one.
We did not try that, since an update waits half a period on average anyway.

A thousand entries of padding take these simulated times. The longest padding is 65 times that.

| Round trip to the witnesses | One reservation for each entry | One for each run |
| --- | --- | --- |
| Next to the log | | 9.9 s |
| 30 ms | 41 s | 10.4 s |
| 350 ms | 359 s | 15.2 s |

A run lasts eight times the last reservation's wait, and at most half a second, since writes wait for its end. The window of recent writes widens over a run, or each of those would come back stale.

The larger cost is in availability. Updates stop while most witnesses are down, and a blackout that takes them too needs `vouch`.

## Wrong guesses

- The first sketch ended a change of the panel with the epoch that awaited its head. A witness usually restarts while one does. A backup may hold that epoch, so the old seats would have learnt nothing that exposes it.
- We took it that a witness which is behind can always follow the replicas. After a cold start they have no lease, the lease waited for the head, and the head for that witness.
- The operator's word first skipped the hand-over altogether. One seed of 3,000 forked the log, number 4402994 of `TestWitnessSeeds`. It renamed the only witness, which kept running, and vouched truthfully.
  It then restored the log with its earlier list of witnesses, and the forgotten one cleared it. `init` refuses that change, but two quick changes to three witnesses have the same effect.
  Now the word only lets a successor of the same name hand over in its predecessor's place. If most names have gone, `status` asks for them to be put back.
- The operator's word first outlived a witness's objection, so it took effect as soon as that witness fell silent.
- `TestWitnessSeeds` first passed 60 seeds with reservations taken out. It seldom cut off most witnesses and restored everything else. It now fails 2 of 60 that way, and 11 of 60 if a restarted witness keeps its seat.

## How we know

Twelve changes that each take out one part of the rule are each caught by a test. They are the reservation itself, the incarnation, the hand-over, its last head, the wait for a lease, the padding after a reseed,
the runs of padding, the longer limit on calls, the hour, the call that needs no lease, the change of leader, and the cancelled word.
`TestNoEarlierStateIsClearedOnceTheLogHasSignedPastIt` checks the second argument above against every earlier state of 3,000 random histories, half with a witness that is cloned at each start, and half with an operator who vouches.

## What is left

- A false `vouch` forks the log, and `keyferry up` gives one if a trial cluster's whole folder is restored.
- So do snapshots that include the memory of most witnesses, or clones of most of them.
- A log that was emptied whole started afresh within an hour of its creation. [A voucher](a-voucher-for-the-first-start.md) has since replaced that hour.
- A witness whose seat has gone to its clone is not told so. It no longer counts, but it keeps running.
