# A stall let an outdated folder seal a log

Before a lasting step, the operator's folder asks each node for its revision. It passed over every node that did not answer in 2 s, even if that
was all of them. The step itself has more patience, so it then went ahead. A test on starved cores showed this once.

**The harm.** With every node paused for 5 s, an outdated folder's `migrate seal` and `import` both exited with 0, and `cohort freeze` got past the check.
That folder did not know the new log's only lookup server, which was down, so the seal never checked it. By reading, `migrate start` and `resume` could miss servers
in the same way, `erase` could report an erasure complete with a server unasked, and `retire` could export outdated addresses.

**The fix.** Those commands, `cohort enrol`, `cohort except` and `receipt record` call `Folder.ConfirmCurrent`. It asks again for 10 s, with growing limits, until most
sequencers of some log have answered, and otherwise exits with 3. It makes every check that was made before, so it only adds refusals. No log saves anything
without most of its sequencers, and two majorities overlap. So a revision that most sequencers of every log have taken up is always noticed.

| Option | Why not |
| --- | --- |
| A longer limit | A longer stall passes it, and each command waits longer for a dead machine. |
| Any one node's answer | A witness or a removed server that missed the same revision would confirm the folder. |
| Every node's answer | One dead replica would stop a move. |
| Refusing in every command | `init`, `recover`, `vouch`, `reseed`, `backup`, `lookup-servers`, `notice trust` and `kubernetes` must work in a disaster, or before any node runs. |

Those last commands and `rotate` still pass over silence. So do `cohort list`, which changes nothing, and `reserve`, which takes only the sequencers' names from the folder.
A revision that has reached only a few nodes is noticed only if one of them answers.
