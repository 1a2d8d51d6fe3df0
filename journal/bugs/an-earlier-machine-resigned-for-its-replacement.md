# An earlier machine resigned for its replacement

Class 1, if the replacement's clocks and the phone's stop too. **Found** by reading, after [the resignations' second design](a-stopped-server-held-up-the-next-move.md).

**How it showed.** A follower was replaced, and its replacement was cut off. The earlier machine booted and was stopped with a signal. A move then passed the replacement.
If the earlier machine exited as superseded instead, the replacement could never resign.

**Cause.** A name has one enrolment, which goes to the last process to start, and that is not always the one that the name leads to.

**Fix.** The leader releases a listed server only once it has dialled the listed address, and found the resigning process there. A process now has one number for its leases and for that call.
A superseded process says that it has resigned in a last renewal, which releases nobody. A server that renews takes over the enrolment of a process that has resigned.

**Argument.** The call only adds a condition to a release, and a name that stays enrolled can only make a move wait. A takeover changes which process is enrolled, and never whether the name is.
The one that takes over can then release the name, but only from the listed address, and the process that it displaced answers alone for no label. No command or snapshot changed, so 0.7.0's sequencers compute the same state.

**Options not built.**

| Option | Verdict |
| --- | --- |
| Enrol each process | A crashed process never resigns, so each server that had ever crashed would have to be declared off. |
| Release the name for whichever process is at the address | A leader with old files would find the earlier machine there, and release a replacement that it protects today. |
| Dial before a process takes an enrolment, and count only its acknowledgements | It would close the gap below. But a server that the leader cannot dial would then stop every move after one crash. |

**What is left.** An earlier machine that ran still [acknowledged for its replacement](an-earlier-machine-acknowledged-for-its-replacement.md), until a later fix.
A removed name has no address, so any process that is enrolled under it can release it. A takeover rests on the leader's memory, so it needs a renewal before the leader changes.

`TestAnEarlierMachineDoesNotReleaseAReplacementThatWasRemoved` shows the removed name's case, and is expected to fail. The earlier machine can enrol before the removal, or after it through a relay with old files.
The leader cannot tell that from a server that crashed and started again. We weighed three mends, and built none:

| Option | Verdict |
| --- | --- |
| No process takes over an unlisted name's enrolment | It misses a machine that starts before the removal, and lets an earlier process that was enrolled first release a later one. |
| A takeover from a process that has not resigned lets no process release the name | Every server that had ever crashed would have to be declared off, unless the leader dials each one that restarts. |
| Keep a removed server's last address in `former_servers`, and dial that | It would cover both orders, and is the one to try. It changes the files, and a removed server must then answer at its address until it has resigned. |

**Tests.** `TestAnEarlierMachineThatIsStoppedDoesNotReleaseItsReplacement` and `TestASupersededFollowerLetsItsReplacementResign` failed before.
`TestAReplacementResignsOnceItsEarlierMachineHasBeenStopped` passed before, and holds the fix to its takeover.

**Cost.** One handshake for each resignation. A listed server of 0.7.0 has two numbers, so a move waits for one that is stopped until it returns or is declared off.
