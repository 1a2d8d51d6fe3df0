# A review of signers and the hybrid suite

A second reader checked [the signing change](signing-outside-the-process.md), [the keys in a service](keys-in-a-service.md) and [the hybrid suite](hybrid-suite.md).

## Found

**A witness beyond the majority was never heard.** `decideAndSign` ran the reservation under `host.All`, which cancels its context as it returns. The calls to witnesses are meant to
outlive the wait for a head, and these were cancelled with it. A witness 80 ms further away than the rest showed as silent, and after a restart was never seated again.

**`recover` led into the hybrid suite without the operator's word on apps.** A notice cannot be undone, and it stops every call of an earlier app. A flag blocks no way out of a disaster,
so the fill now asks for `--apps-updated`, as a move does.

The first was no fork, but the log had silently lost its spare witness. The seeds had not found it, since none of their checks asks that a witness ends up seated. It has a test of its own now.

## The argument holds

I found no fork and no lost update. These points were not in the written argument.

- **A new leader takes no vote on a decided epoch.** The voters' serial number rises only at the end of an epoch or before `Decide`. So it cannot rise between `Decide` and `Signed`, and the
  head still rests on the voters that are on record.
- **A reservation outlasts a closure.** A leader that is cut off from its witnesses keeps their consent to one head, and signs it when the service returns, however late. That is safe because a
  recovery ends the log at that very head, from the witnesses' reservation. With a signer this is the usual end of a dead log, and no longer a rare one.
- **`Decide` without a reservation costs a little liveness.** If a reseeded log's cells vote for another root than the witnesses hold, a corrected vote used to be enough. Now the log must be reseeded again. This is from reading, and was not run.
- **A classical notice cannot move a hybrid app,** which reads only `notice-hybrid` and counts only its own keys. A later recovery that no hybrid key signs leaves the earlier file, which is no worse than too few signatures.
- **By its code, a client of 0.6.1 fails** every call once a notice leads to a suite that it lacks. It does not go on trusting the abandoned log.

## Tried

| What | Result |
| --- | --- |
| A recovery between `Decide` and `Signed`: at rest, in a move and at the final epoch, with and without witnesses | Every saved value kept. Now a test. |
| A service that returns after the fill, to a leader that cannot hear of the closure | It signs the notice's head, and no other. Now a test. |
| A reseed there, from replicas with two signatures of one head | Works, and fails without `withoutSignature`. Now a test. |
| Sequencers restored to a decided epoch | They halt. Now a test. |
| 990 runs of the seeded simulations with `-signers`: 390 before the fix and 600 after | All passed. |
| The other 632 simulated tests with `-signers` | One failed. `TestTheLeaderSaysWhenAMoveWaitsForLeasesAfterRestarts` assumes that one of the two sequencers that it restarts leads, and with signers the third does. |
| `init` killed after 41 delays from 10 to 130 ms, with Vault. 34 of the kills came before it had ended. | Each repeat finished, and the bundles named the key that the secrets did. |
| A hybrid log in Vault on real processes: a move, an erasure, the seal, Vault paused, the sequencers wiped and reseeded, Vault paused again, and two recoveries | Every saved value kept, and the erased one gone. The same with the race detector in the nodes reported nothing. |
| `.ci/install`, and then `make test-vault test-softhsm` | Passed. SoftHSM and OpenSC were installed already, so that line of the script did not run. |

## Left

- Lookups that queue still repeat the long signature, and so miss the 5%. The remedy is a table for each connection, which needs replies to be cut in the order in which they are written.
- `init` ignores an interrupt for up to a minute while a signer hangs. Killing it is safe.
- A recovery from a theft into a log with a delegate was checked by reading and by the tests of `addresses.Open`, and not with a phone.
