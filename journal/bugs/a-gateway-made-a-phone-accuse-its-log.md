# A gateway made a phone accuse an honest log

Case argued/08 (N7), class 1. We had argued it, and the tester of argued bugs, a model, showed it.

**How it showed.** A balancer flipped a bit in long replies and left heads alone. After three tries the phone said that the log had misbehaved.

**Cause.** A failing proof bears no signature. We had taken "the same address delivers a sound head" for proof that the path is sound.

**Fix.** No phone can tell who changed such bytes, and a log that hides a version can send nothing else, so it cannot be an outage either. The
error now has `Unproven` set, and says that the log or a gateway is at fault. So does a version that the log refuses to explain, since the
refusal is unsigned. Such an alarm is not stored. It has ended no duty, so it comes again for as long as the answers fail.

We kept the error's type and exit code. With a new type, every app and script written for 0.4.0 would have stopped warning of a real lie.
Having servers sign a failed reply would not help, since a dishonest one declines.

**It was not the whole bug** (case phones/03, found by the tester of the client's fixes, a model, who damaged 8,570 calls at random). A version at a
distinguished entry comes as a bare *claim*, which later monitoring proves. The client acted on a claim at once. So one flipped bit gave a
"proven" alarm, which our own fix now stored, or reported a value that nobody wrote and made every later `Monitor` fail for good.

An ownership now holds back all that it reads from a claim on, with its own state from before. Those versions are judged, reported and shown to
the update's state only when monitoring has proven every claim among them. If a proof about the label fails twice meanwhile, it goes back and
reads them again, at most twice in a call. A log that retires takes its unproven claims with it.

**Argument.** Nothing but the ownership sees a claim, so no alarm, change or base rests on one. Going back drops only what was read since the
claim, all of which the ownership must read again before the log can be closed. A log that never proves its claim keeps `Monitor` failing. It
has then shown the owner no more than if it had refused to tell.

A damaged claim that an earlier release has already stored cannot be taken back. `Disown` and `Own` start that label again.

**Tests.** `TestAFailingProofNamesTheGatewayTooAndIsNotKept`, `TestOneDamagedClaimIsReadAgain` and
`TestClaimsThatAreAlwaysDamagedAreAnUnprovenAlarmAndLeaveNoTrace`. `TestEveryReplyThatStaysWrongIsAnAlarm` spoilt one question for good, and the
client could now get a sound proof by another. Once the client has refused that reply twice, the test spoils every reply of its kind.

**Cost.** A change is reported a round trip later within the same call, and its value is in the account's record until then. No further request.
