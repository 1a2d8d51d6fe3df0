# The leads on commands, and the guards' small bugs

Models found all of these, by reading or in one run. The fixer, also a model, settled them.

## Small bugs

| How it showed | Cause and fix | Test | Cost |
| --- | --- | --- | --- |
| `init --dry-run` named no restart for a new closing auditor. | Its list had only nodes' settings. It now has that key. | `TestADryRunSaysThatAClosingAuditorNeedsRestarts`, which fails without it | None |
| A viewer's `status` missed an unconfirmed seal (K36). | A viewer may not search. A new call proves only the seal and the successor record to it. | `TestAViewerCanExamineASealAndNoOtherRecord`, which fails without it. On real processes, 0.5.0 sealed a log of 4,553 entries with `--now`, and we upgraded it. A viewer of 0.6.0 then said nothing, and this one named the seal. Smaller logs had shown nothing, since 0.5.0 pads up to 2,048 entries. | Beside replicas of 0.6.0, it waits five seconds, and says that it could not examine the seal. |
| A move's forecast understated on subvolumes of one pool (K37). | It went by device numbers. All of a server's btrfs folders now count as one disk, and so do its ZFS ones. | `TestSubvolumesOfAPoolAreOneVolume` has only the rule. We ran a lookup server with its two logs on two btrfs subvolumes. For 2,000 labels 0.6.0 forecast 818,000 bytes, and this code 1,198,000, as both do for plain folders. It has not run on ZFS. | It overstates for two separate pools. |
| `keyferry-fleet replay` could not seal a trace of 161,000 past events. | Over three days, the next distinguished entry is beyond the padding. Over 300 days it sealed, so our first try showed nothing. A past of over 120,000 entries now names its successor, as a generated one does. | `TestARecordedPastThatPaddingCannotSealNamesItsSuccessor` has the rule. We ran the whole trace before and after. | Such a replay does not exercise padding. |

[`reserve`](reserve-ended-before-the-witnesses-counted.md), [two operators' drafts](a-rival-draft-took-the-receipts-tally.md) and [K34](a-superseded-witness-stayed-ready.md) have their own entries.

## Ruled out, or mended elsewhere

| Lead | Evidence |
| --- | --- |
| An address that two logs once used | A shared server answers for neither there, unless one log has it now. `TestAnAddressLeadsToOneLogOrToNone` has both cases. What a phone makes of [another log at its address](another-log-at-the-address-stranded-phones.md) was a bug of its own. |
| A witness that is cloned at one address is never seated. | The leader stays connected to the original, which goes on counting. The clone is seated once that is off, as `TestAWitnessThatIsClonedAtOneAddressIsSeatedOnceItsOriginalIsOff` shows. |
| A `migrate start` that dies after its claim | [The log must stay](an-unused-log-could-not-go.md), and a repeat finishes the start. |
| A closed log's heir grants leases, and a second closure is no news. | [Both reproduced, and mended](a-sequencer-missed-a-closure.md) |
| `fsck` passes a damaged `entries-closure`. | [Reproduced, and mended](a-restarted-sequencer-forgot-a-closure.md) |
| K24, an unused seed in the log's first second | [Ruled out in the simulation](an-unused-seed-outranked-the-log.md) |
| K35, `roll.sh` waits at a witness | Witnesses roll last, and the script names `vouch` when it gives up. See `TestAWitnessThatGetsNoSeatHoldsUpNoOtherNodesRoll`. |
| K36, a replica that cannot store its ID | It warns with the cause at every fiftieth attempt to join. `TestAReplicaThatCannotStoreItsIDSaysWhy` fails without that. |

## The guards' five aims

These cases passed on ed0914a0 or later. apps/05 and serving/04 have no script.

| Aim | Cases | What is left |
| --- | --- | --- |
| `vouch`, `reseed` and `up` check the evidence at hand. | admitted/04 and 08, admitted/10 as adapted, leads/08, argued/12 | [A word with no evidence in reach](what-no-guard-can-tell.md) |
| A halted or closed log gives no value as current. | quorum/13 and 14, quorum/02 as adapted | A log that reached no closed witness |
| Silence is not consent, and a named log stays. | ledger/06, admitted/09 and 20, upgrade/04 | [A false `--lost`](a-log-was-removed-under-a-recovery.md) |
| A last cell goes only once its archive verifies. | admitted/06 | Nothing known |
| `status` and `migrate start` are not green while phones fail. | apps/02, 03, 08 and 15, outside/07 | Nothing known |

## Adapted scripts

The eight under `forks` run a copy of a trial cluster as a dishonest log's second branch. Both shared [one cache folder](up-vouched-for-a-restore-that-left-no-trace.md), so `up` refused the original in two of them.
The copy now has its own, as on another machine. argued/02 adds a log while every node is stopped, and now gives `--nodes-down`.
