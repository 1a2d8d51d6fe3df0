# `status` printed a command that froze the wrong log

Found by the tester of a production life, a model, as life/01.

**Cause.** With three logs, the retirement commands' default is the second. The hint under the first named no log.

**Fix.** The hints name it. The registrar's refusals have hints too, and it does not know the logs' names. So `cohort freeze`, which cannot be undone and has no other guard, refuses to take the default while an earlier log still has cells and is not frozen itself.
Our first rule lacked that last condition, and so refused the runbook's own command in a second move. The case life/03 showed that.

**Test.** The script `second_retirement`. It fails on 0.7.0. The case and its control pass.

**Cost.** A script that freezes in that state must give `--log`.
