# A command that failed misled the script that ran it

Cases devices/02 and apps/07, class 3. Found by the testers of devices and of apps, both models. The second was reported in the first stage, and we overlooked it.

**How it showed.** With the registrar down, `keyferry monitor` exited with 3 and acknowledged its changes all the same, so the run that succeeded did not list a forged key. An interrupted
`keyferry update` exited with 1 and said only "interrupted", although its value was saved.

**Cause.** The first decided whether it had finished before its last step. In the second, an interrupt replaced whatever else the error said.

**Fix.** `monitor` acknowledges nothing after any failure, unless it is an alarm that `--acknowledge` lifts. An interrupt no longer hides an unknown outcome or an alarm, and does not stop `update` from storing that it has given its outcome.

**Tests.** `retire.txtar` in `internal/cli/testdata`, and `TestAnInterruptHidesNoUnknownOutcomeOrAlarm`. **Cost.** None.
