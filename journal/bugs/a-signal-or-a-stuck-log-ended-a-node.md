# A signal ended a node for good, and a stuck log stopped it

Case stress/07, class 2, found by the stress tester, a model, who also left the lead about a blocked standard error.

SIGHUP ended a node at once, and so did SIGPIPE when the reader of its log had gone. systemd takes both for a clean exit, and the shipped unit restarted only after a failure. A node now ignores both, and the unit has `Restart=always`.

If the reader had stopped and not gone, the pipe filled, and every task that logged waited for ever. A new leader logs before it leads, so the next election stopped the log. A node now hands its lines to a writer that never waits, and keeps 1 MiB of them.
Beyond that they are dropped, and as it exits it waits at most 5 s for the rest to leave.

`TestANodeOutlivesAHangUpAndItsLogsReader` shows all three on a real process. The price is that a node which is killed, or panics, may lose the lines of its last moment. A panic's own trace is written directly.
