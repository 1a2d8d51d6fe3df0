# `keyferry update` wrote over the winner of a race

Case client/07, class 1. Found by the client tester, a model.

**How it showed.** Two commands in one epoch both exited with 0, although the help gives 3 for the loser.

**Cause.** The command retried after any conflict, to get past versions from before it started. It could not tell those from a lost race.

**Fix.** It calls `Own` and then `Update`, once. It then acknowledges the outcome, so that the next command is a new update, unless the
outcome was unknown. A repeat that may have been saved and then replaced exits with 1 and not 3, or a script that retries refusals would undo
the later version. The tester of the client's fixes, a model, pointed that out.

**Test.** `internal/cli/testdata/devices.txtar`, with a proxy that holds the first offer until the second has come.

**Cost.** One or two more round trips, and the command reads the versions that it has missed before it writes. Not measured.

**The same script could still undo a revocation,** as a later tester, a model, suspected. A repeat whose first run had *not* been saved exited with 3 at its conflict, and the next try was a new update. Now every repeat's conflict exits with 1.
The story of Cleo in the same test failed before. A first run that loses a race still exits with 3, as documented: its value is no older than the winner's.
