# What fresh seeds found after the client's fixes

Found by the search for dishonest logs, in seeds 5,000,000 to 5,011,999. About 34,000 other seeds had passed at earlier commits.
`TestSeedsThatOnceHidALie` plays the four below, and no rule was changed for them.

| Seed | Class | What happened | Cause | Fix |
| --- | --- | --- | --- | --- |
| 5,003,655 | 1 | With a budget of one byte, an owner was paused for ever, and never alarmed at a hidden version. | Ours. Reading a claim again counted as progress, so each call stopped before its third failure. | Versions that are held back are no progress. |
| 5,004,991 | 1 | A log kept an owner on a stale head and published its archive. The owner took it for retired, where 0.4.0 stayed refused. | Ours. Any refusal as behind had come to count as silence. | It counts only if the address cannot show a head that the log has signed. That is one more request, and only once the log has an archive. |
| 5,005,588 | 1 | A device was told that another had written its own unanswered value. | Ours. Monitoring held the version as a claim, the account was erased, and an update passed the slot and forgot the value. | A slot that an update cannot read leaves the values sent as duties. |
| 5,003,268 | 3 | A pass in parts ended without watching a contact again, although a later lookup had shown a distinguished entry. The next pass raised the alarm. | In 0.4.0 too. Only a lookup that added to the watch made it due again. | So does one that finds a distinguished entry. |

Three of the four came from our own fixes, at about one seed in 4,000, so more seeds may well find more. The machine that we shared gave
about 2,000 seeds a minute, and the 200,000 that we meant to run were not run.

In the second stage, seeds 2,000,000 to 2,099,999 on 94e73df showed [two more faults](two-lies-at-a-seal-went-unnoticed.md), neither from those fixes. A seed of both searches costs about 0.07 core-seconds.

**Seed 4,113,419 was the search's own fault.** It said that an owner had lost a verified key and was not warned. The owner's lookup was answered with key 1, the tablet saved key 2, the backup was made, and only then did the reply arrive. The recovery kept key 2, so nothing was lost.
The search took any value that arrived after the backup, and was not the backup's, for a later one. It now also requires that the value was current at some time since the backup. That changes nothing for a lookup that begins after the backup, whose answer must be such a value anyway.
Its reviewer, a model, found that weaker in one way: an `Own` or a write could overtake the held reply and verify a later value, whose loss the old rule caught by accident. The reviewer's form keeps the old rule once any answer has shown such a value.

**The last stage.** On 6ec587af, the scenario `devices` passed with seeds 0, 1, 3, 4, 5 and 7. With 2 and 6 it had 11 and 15 violations, all on labels whose app throws conflicts away, and none on those that use `Replace`.
The walk passed at 3,1,2,0,0, with 35 million worlds, and found its planted bugs. The search found each of the 30 planted bugs, of 40, that we ran again. `drill faults` passed with seed 29017, and `drill recovery` with 30101 and 30102.
The client changed once more, by [two lines](an-owner-was-given-an-edit-of-a-revived-key.md#three-seeds-of-the-long-run). The section's 41 cases passed on b0745e1, and the 28 of them that try the phone's checks again on 57e18628.

## The last session

Seeds from 5,200,000 up showed three faults of the client: [5,317,939](a-copy-passed-for-the-earlier-of-two-values.md), [5,387,845](a-monitor-forgot-the-proof-that-had-failed.md) and [5,428,928](a-retirement-put-off-an-owners-caveat.md).
Four more were the rules' own, and the client was not changed for them. They are in `TestSeedsThatOnceHidALie` or `TestTracesOfAnOwnersLoss`. There the trace with `Own` now waits after the recovery, since its `Own` was refused without that, and it passed with the bug too.

| Seed | The trace | Why no user is harmed | The rule now |
| --- | --- | --- | --- |
| 5,684,698 | A new device found the account erased, and sent the earlier key to follow the erasure. A recovery then lost the erasure, and the call was told "saved". | The label has the key that the user had asked for on top of the lost version. The rule, which was an hour old, took the call for one from before that version, since only a later `Monitor` gave it to the app. | A write follows the present value if its request names the next slot. |
| 6,206,380, of the owner's trace alone | A device asked for its earlier key back, and the recovery came before it had sent that. It sent it to the dead log, and was told "saved" at the copy. | The same | A call that has sent nothing has had no value replaced. One that then sends the revived value to follow the lost one is not blind. |
| 9,929 | The same, but the label had moved, so the request named no live slot. | The same | A call that began after the phone was given the lost value wants the earlier one back, whatever it has sent. Our narrowing to what was sent had gone too far. |
| 5,626,994 | The owner sent key 2 with no outcome, and the tablet saved the same bytes in that slot. A repeated `Replace` of an earlier value succeeded. `Monitor` then took key 2 for the owner's own. | The label has what the owner sent. This is the open bug of [equal bytes](what-no-client-can-tell.md#equal-bytes-in-one-slot), which the rule allows until a later save has seen the slot. A repeat that returns an earlier version has not. | Such a repeat leaves the other unanswered values open. |

The helper for recovery, a model, reviewed each of these changes. It noted that a call which was refused still counts as asked for, as it did before.

On d6454ef0, the walk passed at 3,1,2,0,0, with 35 million worlds. The scenario `devices` passed with seeds 0, 1, 3, 4 and 5. With 2 and 6 it had 15 and 17 violations, all on labels whose app uses `Update` and throws conflicts away.
With 7, two reads of its audit timed out, at a load of over 300. It passed on a quieter machine, and on four earlier commits. On 4755cd3c, seeds 0 to 11,999 passed, and the search found all 41 planted bugs. One line of the client changed after that.
On 4ce9ca58, 40 of the section's 41 cases passed. The set-up of record/95 failed once, at a load of about 200, and its message was not kept. It then passed 11 times of 11.
