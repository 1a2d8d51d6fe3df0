# The runbook, with every command killed

This is a check, and found no bug. After the fixes to the move, the seal, the registrar and `init`, we followed the runbook through two moves and two retirements, with a rotation after each. Each log had three sequencers and three
cells, each node ran from its own copy of its bundle, and three devices made accounts and updated them throughout. Every command was sent SIGKILL at a random moment, and then repeated.

| Nodes | Commands cut short | Labels checked in the third log | Wrong | Failed updates |
| --- | --- | --- | --- | --- |
| This release | 42 of 44 | 3,072 | 0 | 0 |
| 0.4.0, with this release's commands and files | 39 of 44 | 3,066 | 0 | 0 |

These are single runs, and the load was light. A random moment is often before a command's first write, so `init` and `rotate` also have tests that stop them at each file.

We did it again after `status` and `init` had changed, with more load: 48 devices that save, sign up, look up and monitor, on 20,000 imported accounts. This time `strace` sent the SIGKILL at one of a command's first writes to a file or a socket.
The old log's sequencers left after each seal, and its other nodes after each retirement. A new installation then read every label from the third log, by way of both archives.

| Commands cut short | Updates | Lookups | Failed calls | Labels checked | Wrong |
| --- | --- | --- | --- | --- | --- |
| 34 of 48 | 19,868 | 99,340 | 0 | 21,022 | 0 |
| 45 of 48 | 21,125 | 105,625 | 0 | 21,072 | 0 |
| 46 of 48 | 22,894 | 114,470 | 0 | 21,161 | 0 |

The third run was on a48341b. In it and the second, each command that ended before its kill was cut short in the run's other move.

Three more runs followed the last fixes to these commands. They kill each command at another point: before it has done anything, part of the way, and when all is done but it has yet to say so.

| Commit | Killed at | Cut short | Updates | Lookups | Failed calls | Labels checked | Wrong |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 152ecdb | Its output | 48 of 48 | 26,305 | 131,525 | 0 | 21,321 | 0 |
| Just before d2455af | One of its first five writes | 43 of 48 | 23,798 | 118,990 | 0 | 21,203 | 0 |
| bb96d6b | Its first write | 48 of 48 | 19,393 | 96,965 | 0 | 20,993 | 0 |

The devices read the archive from the operator's folder, and not from a web server. On bb96d6b the section's cases passed too.

Four last runs had 40 devices and four sleepers, which all kept the first `public.json` and read the archive from a web server. The logs differed in suite and partitions, and the second had lookup servers and a cut cell. `secrets/` was away except for `init`.
Each of the 63 commands was killed at one to three of its writes, and then repeated. A new installation, a device and a sleeper each read every label at the end.

| Commit | Kills | Updates | Lookups | Failed calls | Labels checked | Wrong |
| --- | --- | --- | --- | --- | --- | --- |
| Just before 28a28f3b | 110 | 14,117 | 66,815 | 0 | 20,710 | 0 |
| d0bc4ff4 | 112 | 16,786 | 79,515 | 1 | 20,839 | 0 |
| 9465da70 | 102 | 16,611 | 78,680 | 12 | 20,831 | 0 |
| 3fb61137 | 105 | 16,475 | 78,050 | 0 | 20,821 | 0 |

Other work shared the cores throughout, at loads of 100 to over 200. The one failed call was a lookup during a move that had no answer in its 750 ms. The twelve were updates during an election that took 11 s and 11 terms, before any move had begun, while one command took 24 s.
Their repeats were saved. We put both down to the load, but have not shown that. The section's 23 cases pass on d0bc4ff4.

One small run on 55038cd4 had four devices that saved and looked up throughout, in a cluster that `up` made. Of its 39 commands, 28 were killed at one of their first four writes, and the others ended before that. No call failed, and every label was right.
The section's cases pass on that commit too.
