# A gateway made a phone accuse an honest log

Case argued/08 (N7), class 1. We had argued it, and the tester of argued bugs, a model, showed it.

**How it showed.** A balancer flipped a bit in long replies and left heads alone. After three tries the phone said that the log had misbehaved.

**Cause.** A failing proof bears no signature. We had taken "the same address delivers a sound head" for proof that the path is sound.

**Fix.** No phone can tell who changed such bytes, and a log that hides a version can send nothing else, so it cannot be an outage either. The
error now has `Unproven` set, and says that the log or a gateway is at fault. So does a version that the log refuses to explain, since the
refusal is unsigned. Such an alarm is not stored. It has ended no duty, so it comes again for as long as the answers fail.

We kept the error's type and exit code. With a new type, every app and script written for 0.4.0 would have stopped warning of a real lie.
Having servers sign a failed reply would not help, since a dishonest one declines.

**Test.** `TestAFailingProofNamesTheGatewayTooAndIsNotKept`.

**Cost.** None.
