# Commands gave up before a name had resolved

Half of K63, class 2, seen once by a tester, a model. We had listed it as not reproduced, without having tried it on real processes. It repeats every time.

**How it showed.** The first of two name servers is silent, so each name takes 5 s. `update` and `lookup` exited with 3 however often they were run. `erasures` heard no node, and said that its list might be incomplete.
`import`, `erase` and `status` worked.

**Cause.** A lookup of a name outlives its caller, so a node's or an app's next call finds the name known. A command is a new process each time, and some make one call of 2 or 3 s. Only `status` waited for names.

**Fix.** A person's folder starts the limit of its first calls to a node only once the name has been looked up, for up to 12 s. That replaces the wait in `status`, and covers a recovery's question to the witnesses.
The phone's commands wait likewise for their servers' names.
A reviewer, a model, read that the probe by which `init` tells a stopped node from a running one had a dialer of its own. It now waits too.

**Not chosen.** Resolving every name as a command starts, since `token` needs no network. A second resolver with shorter time-outs, since it would bypass the system's own rules for names.

**Test.** `slow_names.txtar` fails without any of the three. On real processes beside a silent name server, all six commands now work, and so do `backup`, `reserve` and `init`.

**Cost.** With every name server silent, a command's first call to each node fails up to 12 s later. An app's first lookup is still refused while the name resolves, and its next one works.
