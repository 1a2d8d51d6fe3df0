# A terminal changes nothing

## The problem

Release 0.6.1 asked a person at a terminal before `init` created a log with no witnesses, and before a first `migrate start` moved every label.
A script was not asked, so the safe default existed only for the callers that least needed it. [The earlier entry](bugs/what-no-guard-can-tell.md) kept that, to spare scripts.

## Options

| Option | Verdict |
| --- | --- |
| Keep the questions | A command then has two behaviours, and the unattended one is the unsafe one. |
| Refuse a first `migrate start` with no `--percent` | It breaks the README's first example, and a whole move loses and misstates nothing. It is no bug. |
| `--trial` for fewer than three witnesses or voting cells | One or two witnesses do guard against a restore, and cost only availability. One cell is a choice about cost, which a warning can state. |
| **`--trial` only for a log with no witnesses** | Chosen. `status` warns of one voting cell, and the questions are deleted, with the dependency on `x/term`. |

The flag is needed only by the revision that creates such a log, or takes its last witnesses away. If every later `init` needed it, scripts would
carry it for good, and it would then cover the next log too.

## A wrong guess

The check first ran in the command, before the cluster file had been validated. A file with a mistyped address was then told about witnesses.
It is now one of the refusals in `deploy.Prepare`, so a dry run makes it too.

## Cost

A script that creates a log with no witnesses fails once, with a message that names the flag. The chart's example was such a file.
