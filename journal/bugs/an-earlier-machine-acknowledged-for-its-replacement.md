# An earlier machine acknowledged for its replacement

Class 1, if the replacement's clocks and the phone's stop too. **Found** by reading, after [the resignations' fix](an-earlier-machine-resigned-for-its-replacement.md), and on real processes by the core's tester, a model.

**How it showed.** A server was replaced, and its earlier machine booted. The replacement was frozen and cut off. A move passed it, and it then gave a revoked key.
If the earlier machine was a voter or a sequencer, it also never exited, and `status` named nothing.

**Causes.** The leader kept the greatest acknowledgement of each name, whichever process sent it. And the sequencers told a process of its successor only once it had joined, which a replaced machine never does.

**Fix.** The leader counts an acknowledgement only from the process that it finds at the server's listed address. A voter or sequencer that the sequencers have not found for 5 s asks them the lookout's question, and exits as superseded on the same evidence as a follower.

**Argument.** Let R be a process that holds a lease, and that the leader's calls to the name reach, or would if it were not cut off. An acknowledgement of another process E counts in two ways.

1. A call that began after it found E. That cannot happen once the address leads to R.
2. E was found, and since that call began the leader has heard no other process of the name and has had no new files. Then R has had no lease from this leader since, because a renewal is heard before it is answered. R's later leases have a horizon of at least what E acknowledged.

A new leader has found nobody, so it needs no record. The change only withholds acknowledgements, so at worst a move waits. No command or snapshot changed.

**Options.**

| Option | Verdict |
| --- | --- |
| Lookouts for a voter until it has joined | Not enough alone: no peer finds a replacement that is frozen, so the earlier machine runs on just when it matters. It would also leave sequencers out. |
| Dial only when a process takes over an enrolment | The earlier machine can take a vacant enrolment, so it needs a replicated mark of doubt. It would save no server that the leader cannot dial, after that server's first restart. |
| Refuse a lease to a process that is not found | A server that the leader cannot dial would answer no phone. A move that waits is the smaller harm. |

**A wrong guess.** The new seeds first failed with the fix. Across a cut, the simulated name servers lead to any copy of a node that is in reach, so the leader did find the earlier machine at the address. That is the first case below.

**What is left.** If the leader's own files or name server lead to the earlier machine, that machine is the server, and only the clocks end the other's lease. A process of 0.7.0, or one behind a relay of 0.7.0, names no process, and counts as before.
`TestAnEarlierMachineOfRelease070AcknowledgesForNoReplacement` shows that, and is expected to fail. To drop such an acknowledgement would stop a move during the roll, since an upgraded server behind a relay of 0.7.0 sends the same.
The next release can drop it, as it need not run beside 0.7.0.

**Cost.** In a move, one handshake with each server for each new leader, new revision or restart, 32 at a time. A move waits for a server that the leader cannot dial, even if it renews through a relay.

**Tests.** `TestAnEarlierMachineThatRunsLetsNoMovePassItsReplacement`, `TestAnEarlierMachineAcknowledgesForNoReplacement` and `TestAReplacedVoterOrSequencerThatBootsStops`.
`TestEarlierMachineSeeds` is the fault that the simulation lacked, and catches the planted bug `unchecked-acknowledgement`.
