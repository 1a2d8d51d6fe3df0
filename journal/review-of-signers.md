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

## A second look

**A starved leader and a slow signer sent the lead back and forth.** We had feared that a slow signer would look like starvation. It does not, since a task that waits for an answer
leaves the others prompt. The fault was between the two rules. A starved leader took any follower whose signer *worked*, and three seconds later that one handed back to the better signer.
Now a leader whose signer is prompt wants the same of its heir. We left the other rule alone, since a signer that needs over a second for each head costs about as much as starvation.

| A minute with a starved leader, and signers that take 3 s | Elections before, three seeds | After, six seeds |
| --- | --- | --- |
| One follower's is slow | 4 or 5 | 1 |
| Both followers' are | 5 or 6 | 0 |
| All are | 1 | 1 |

**The fragile test was wrong, and the system right.** With each pair of sequencers restarted in turn, the move waited 30 s and said so if the leader was in the pair. If the leader ran on,
the move kept its pace and reported no wait. The test now always restarts the leader.

A review found both changes sound. On three fresh seeds each, a starved leader handed over once, and the minute had 58 to 61 heads, with a follower frozen, with its own signer slow, with both, or with neither.
If its own signer and one follower's were slow, there were two elections and 57 or 58 heads, since such a leader takes any fit heir. A silent follower adds up to a second to the search for one.
The changed test is as strict: its assertions and limits are the same, and it still restarts two sequencers of three.

**A signal now ends `init`, `up` and `recover` while a signer hangs.** Their calls had a context of their own. Nothing has been written at that point, though the service may keep two unused keys.

**A recovery from a theft, with the service gone for good, needed no mending.** On real processes, a forged value was saved, the service was destroyed, the authority and the token key were rotated, and
`recover --stolen` filled a log in a second service. Phones were told of the theft, the forged value was taken back, and an erased account stayed erased. This is now a test with Vault (hybrid) and with SoftHSM (P-256).

## Left

- No phone has followed a *later* list of addresses that a delegate endorsed. That rests on the tests of `addresses.Open`.
