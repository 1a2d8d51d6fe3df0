# A leader with a wrong clock refused every new connection

Find core/02, class 2, by a tester of the core, a model. With its clock years off, the leader took every certificate for expired or not yet valid. Raft and the votes went on over connections that were
already open, so it kept its office and signed heads. But each call has a connection of its own, and no new one could be made: updates failed, and a restarted replica got no lease.

A leader now compares its clock with the log's time, as two clocks last confirmed it and its uptime has carried it on, twice a second. If they are two hours apart, and a follower's clock is within one hour of the log's, it hands over to that one. It then counts as a sequencer that is down.
We compare with the log's time and not with the median, so that the one right clock of three does not yield to two that have leapt. We first went by the last timestamp. A reviewer, a model, saw that after a long outage a right
clock would then yield to one that had stood still. `TestALeaderDoesNotYieldToAClockThatStoodStillWithTheLog` shows that.
That change left a leader with no confirmed time, such as one whose clock had drifted by minutes before it started, never handing over. The tester of the promises, a model, showed it in the simulator. Such a leader
now goes by the median, if the last timestamp is near that, and a tie counts for its own clock. By the median alone it also handed over in a stalled log, which the earlier test forbids. `TestALeaderThatHadDriftedHandsOverWhenItsClockLeaps` shows that.

We did not make a node check certificates by its peers' clocks. One that restarts cannot hear those without a connection, and a stolen node should have no say in which certificates are valid.

A clock that is under two hours off matters only in the last two hours of a certificate's life, long after its alert. `TestALeaderWhoseClockIsFarOffHandsOver` shows the fix. We did not measure its cost.

## A reset clock held a cold start

Find tally/05, class 2, by the tester of the promises, a model. One sequencer of three came back from a power cut twenty years slow, and exited since its own certificate was not yet valid. The other two must hear from it to start, so the log stayed down.

A sequencer now checks certificates by a time no earlier than the issue of its own. That needs no peer's word. It accepts nothing that it would not have accepted on that day, and any slow clock within the certificate's life did as much.
Servers still refuse to start, since they would take expired tokens. A running node still refuses a new certificate from the future if its present one is not, and `init` replaces one, since there the operator's clock may be the wrong one.

A clock that is past the certificate's end cannot be told from a certificate that has expired, and to take those would end their use. Such a sequencer counts as down, and `TestASequencerWhoseClockIsYearsAheadStillStarts` is expected to fail. One that was reset also refuses a node whose certificate is over two days younger than its own.

The helper for servers in the last session, a model, looked for a small fix and found none that is safe. It built none of these.

| Idea | Why not |
| --- | --- |
| Check by a time no later than the end of its own certificate, as the mirror of the fix above | A sequencer whose certificate has truly expired would then take every certificate of that age for ever, stolen ones too, and feed them the log. The slow clock's rule takes nothing that the wrong clock would not have. This one takes more than a right clock does. |
| Check by the last timestamp on its disk | That stands still while the node is down, so it has the same fault after any long stop, and an empty disk has none. |
| Let a restarted sequencer do without the third's answer | Its own disk may be old, and then only the third holds what the two of them committed. |
| Take the time from a peer's handshake | One stolen node would then decide which certificates are valid. |

`TestASequencerWhoseClockWasResetStillMeetsItsPeers` fails without the fix, and `TestARunningSequencerRefusesACertificateFromTheFuture` guards the other side. The tester's script passes, after a power cut and in a roll.
