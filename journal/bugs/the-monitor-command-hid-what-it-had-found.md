# `keyferry monitor` hid what it had found

Cases argued/05 (N15) and forks/11, class 1. Found by the tester of argued bugs and the forks tester, both models.

**How it showed.** While any log was down, the command printed no report, and so no forged key. With two alarms stored it printed only the
first, and `--acknowledge` deleted the second with its evidence.

**Cause.** It took the error to stand for the report: it returned early on an outage, and left alarms about a log to the error's text.

**Fix.** A report that has a change is printed whatever the error, and is not acknowledged after an outage. Each alarm about a log is a line
of the report, and its evidence is synced to a file before anything is acknowledged. The file is named by its hash, so a repeated alarm no
longer adds one at each run.

**Tests.** `devices.txtar` and `fork.txtar` in `internal/cli/testdata`.

**Cost.** None.
