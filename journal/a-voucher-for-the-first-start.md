# A voucher for a log's first start

## The problem

A log could start by itself for an hour after `init`. If every node and witness went back to its first bundle within that hour, the log started again under the same key, and forked.
A deployment script that is run twice does just that. `TestFirstNodeFoldersStartNoSecondLogWithinTheFirstHour` showed it.

No rule inside the nodes can close this. After such a reset every disk is what it was at the first start, so whatever let the nodes start then lets them start again.
Something outside the bundles must remember the first start.

## The rule

The sequencers have no rule for a first start any more. It is a cold start with no seated witness, so it needs `Vouch`. That call goes to the running leader, which keeps it only in memory and until the next head.

`init` writes a *voucher* in the operator's folder. Any command that opens that folder, and finds a leader that waits for the word at size 0, deletes the voucher, syncs the deletion, and then calls `Vouch` once.
A sequencer whose bundle still lies in that folder does the same. A command that finds the log started only deletes the voucher.

## Why it holds

A log signs its first head only after a `Vouch` has reached a live leader, so two first heads need two calls. Only the process whose `unlink` succeeded makes the call, and it never repeats it.
A crash between the two steps loses the word and nothing else: `status` then names the command that gives it.

A backup of the operator's folder is the likeliest source of first bundles, and would hold a second voucher. So the voucher is tied to one file, by its inode and its time of change, which no copying program can set.

## Options

| Option | Outcome |
| --- | --- |
| A shorter hour | Any window long enough for a deployment is long enough to repeat one. |
| `keyferry vouch LOG 0` at every first start | The simplest, but it breaks every program that follows the manual of 0.5.0. Each script would then contain the call, and would fork the log when run twice. |
| A record in the folder that the log *has* started | A backup from before the start lacks the record, and the manual asks for such a backup. Absence must mean no. |
| A voucher that any copy can spend | Worse than the hour: a backup and a `status` would fork the log years later. |
| Only the operator's commands spend it | Scripts that run the nodes from `nodes/` and poll `/readyz` would hang. Sixteen of the outside scripts share set-ups that do. |
| A voucher in the machine's temporary folder | It would also serve copied bundles on one machine, but it is hidden state outside `--dir`. |

Only the chosen design was built.

## The price

- `status` has one lasting effect, once, in the operator's original folder. In `viewer/` it has none.
- Bundles that were copied to their machines, and the chart's pods, are not ready until one command has run. The first deployment in the manual of 0.5.0 runs `status` at that point, but its page on the chart does not.

## A wrong guess

The first version let a voucher last a day, and accepted that it outlived a start by `vouch` from another folder. A reviewer, a model, forked a real log that way: `vouch` in a copy, a reset, and then `status` in the original.
The chart's page even advised that copy. Now `vouch` at size 0 spends the voucher, or refuses in a folder whose `config/` shows that another may hold one. A voucher lasts an hour, so it allows no start that the old rule refused.

That still took a missing stamp for consent. A colleague who was sent only `config/cluster.json` after a log was added had no stamp, and could vouch. A spent voucher now leaves a stamp that says so,
and a folder with none waits until its own manifest is an hour old: `init` issues the voucher before it writes any manifest with the log, and no copy can have an earlier time of change.
A time of issue in the manifest would have done too, but manifests that machines build from one seed must be equal. The way on is now the flag `--voucher-deleted`, since deleting the stamp no longer says anything.

## What is left

Within that hour, a block-level snapshot of the operator's disk from before the first start brings the voucher back. If every node and witness is reset too, the whole world has gone back, and nothing could tell.
`keyferry up` vouches for a trial cluster as before.
