# The runbook, with every command killed

This is a check, and found no bug. After the fixes to the move, the seal, the registrar and `init`, we followed the runbook through two moves and two retirements, with a rotation after each. Each log had three sequencers and three
cells, each node ran from its own copy of its bundle, and three devices made accounts and updated them throughout. Every command was sent SIGKILL at a random moment, and then repeated.

| Nodes | Commands cut short | Labels checked in the third log | Wrong | Failed updates |
| --- | --- | --- | --- | --- |
| This release | 42 of 44 | 3,072 | 0 | 0 |
| 0.4.0, with this release's commands and files | 39 of 44 | 3,066 | 0 | 0 |

These are single runs, and the load was light. A random moment is often before a command's first write, so `init` and `rotate` also have tests that stop them at each file.
