# Reviewing the horizon

This is a review of [the horizon](a-horizon-for-the-fence.md) and of [the majority for timestamps](a-majority-for-each-timestamp.md). It replaces that first entry's "one case is weaker than before".

## Replaced voters

The entry admitted one case: a replaced voter's old process, cut off with another voter and a server. It was wider than that. Each of these gave a moved label's old value in the simulation, with right clocks.

| Case | Why an acknowledgement alone does not mend it |
| --- | --- |
| One voter of three is replaced, and is cut off with another and a server | It does, once a new process counts as a change of voters. |
| The old process asks a voter that knows of the replacement but is behind | The asker is itself a stale process, and its successor acknowledges for it. |
| The old process goes on renewing its lease before it is cut off | It would adopt the new voters, and still speak. |
| Two of three are replaced, or the only one, or one beside a voter that is wrongly declared off | No process that the leader hears from is in the stale majority. |

| Option | Verdict |
| --- | --- |
| Wait out a lease after every start of a voter | Simplest, but each crash of one replica stops a move for two minutes. |
| Have every voter vote on the fence, or wait out its lease | One slow or dead replica would hold the move up. |
| Put the voters' incarnations in each lease | It does the same as the serial number, for about a kilobyte in each read index. |
| **A serial number that rises with each process, and a timed wait only when a majority is in doubt** | Chosen. |

**The argument.** Before a head rests on a ballot of a process that is not recorded, the leader commits `ChangeVoters`. That raises the serial number, and sets the cleared rank back to the latest head's fence.
A voter speaks under a number only if it got that number in a lease which it asked for as a joined process, and the leader refuses such a lease to a superseded one. The leader reads its roster after the state,
so no process gets a number that was committed after its successor was recorded. An asker counts only words under its own number.

So a majority under the latest number consists of processes that voted, or that earned their votes from those that did, and step 4 of the earlier argument holds. A majority under an earlier number misses
only fences that were cleared later. Those need every lessee's acknowledgement, with no clock. That leaves an asker which the leader does not know of. Its majority can hold no process that has acknowledged
the new number. The leader counts, for each partition, the voters that are new within a lease or whose recorded process has not acknowledged. If they make a majority, it clears nothing until most sequencers' uptimes show that a
lease has passed since the change. This last case rests on clocks, as it did in 0.6.1. A copy of a voter's memory that runs beside the original is one incarnation, and is now a stated assumption.

**The cost.** On real processes, with leases of 20 s, one voter's restart held the move up for under 5 s, and two voters' restarts for a lease. Three costs are new:

- If a voter restarts while another server is dead, the fence stops at once, and not at that server's horizon.
- A rolling restart of the voters, a re-cut of a voting cell and a restart of a log's only voter each stop the fence for up to a lease. A resignation could excuse the first and the last. We left that out.
- If the change comes while an epoch awaits its head, that epoch's frozen labels stay frozen until they are cleared again. The leader therefore records a change between epochs when it can.

A lookup pays one comparison, and a renewal carries one incarnation. For about a second after a change, a round may fail and go to the leader. We did not time these.

## Other findings

- **A process resigned for its successor.** Start a lookup server on a new machine, and then stop the old one: the resignation named a later size than the enrolment, and released the name until the next renewal. A server frozen in that gap
  gave eight old values of eight. A resignation now names its process.
- **A reseed cleared ranks that a change of voters had taken back,** and could reuse a serial number. It now starts from the swept mark, and from a number above all earlier ones. We found both by reading.
- **A reseed could leave a log stopped for good.** The new commit moved the schedule of one test's seed. We first suspected our change, but three of twelve seeds failed without it too. A borrowed vote was withdrawn only if no
  epoch was pending.
- **A sealed log's replica could still take a lease from its own sequencers,** if its store opened between the decision to renew and the request. The moved schedule showed that too.
- **`status` gave no reason** while a move waited for leases after most sequencers had restarted. It does now.

## What held

On real processes, a lookup server that was stopped with SIGSTOP before a move held it up, and `status` named it and the command. It was declared off, was thawed, and served again. With every sequencer killed, 20 of 20 lookups were
answered. A killed lookup server let the move go on for two minutes. It was then replaced in the cluster file, and `--is-off` with the name that `status` gave let the move finish. Once a shared server is unlisted, only that name will do.

We read relayed enrolment, `AfterUpdate`, snapshots, the unlisted call, what edges keep, and the timestamps' majority, and found nothing. The simulated operator's standing declaration is made only for a machine that is unlisted and off, so it is
never false. It does hide a missing resignation, which only `is_off.txtar` covers on real processes. The deleted test of the order of two readings has no subject left, since each value is now dated after its commit by construction.

We did not try a second move on real processes, a real virtual machine's freeze, or several machines.

## The faults drill, and the roll

The first whole run of the faults drill stopped at `restore-erased`, where an erasure never finished. The fault was the drill's. It kept a shared server's former disk inside that server's data folder, and the server rightly confirms
no erasure while such a folder holds values. The drill now keeps those disks outside. The roll from 0.6.1 passed in a move, before these changes and after them.
