# Telling a wrong folder from a damaged one

Two kinds of folder could destroy data by being the wrong one: a node's data, and the operator's own.

## A node's data

A replica that was started on its cell-mate's folder found other partitions there, took that for a re-cut,
wiped the folder and copied its own share into it. Repair from peers is right for damage, so the
fault was that nothing could tell damage from a mix-up.

| Option | Why not, or why |
| --- | --- |
| Refuse any store with other partitions | A cell that is re-cut while a replica is down leaves exactly that, and must heal by itself. It also misses the same share in another cell, and every other role. |
| Put the node's name in each role's own format | That is four formats to migrate, and a mover has none. |
| One `owner` file, checked before the role starts | Chosen. One check covers every role, and it runs before anything is opened for repair. |

These were weighed, and only the last was built. The mark has the log's hash as well as the names, because two
clusters made from one file have the same names.

Folders from 0.2.0 have no mark, and simply adopting them would leave the first start after an upgrade
unprotected. They are judged by the bundle that they lie in, the names of their files, the log that
signed their heads, and their partitions. Two limits remain. An unmarked folder outside its bundle passes for any
node that could hold the same data, and for a registrar with no cohort that is any registrar. And an unmarked
replica that was re-cut while it was down is refused, and must be emptied by hand.

## The operator's folder

`init` used to create a log after it had written every file, and only in the run that made the keys. That
rule keeps a used key from getting a second, empty log. But a run that was killed in between left keys
with no log, and a repeat reported success. Creating the log whenever its sequencers' folders are empty
would fork it, since operators delete those folders once they are copied. So the secrets now mark a log
as uncreated, the log is created, the mark is cleared, and only then do the keys reach a bundle. While the
mark stands, nothing can have been signed.

A folder from an old backup is consistent in itself, so only something outside it can show that it is old.
`init` compares its revision with those of its bundles and of the running nodes, and looks for a node of
the log that it is about to create. That last look does not verify the certificate, since a folder that
replaces a lost one does not know the authority. A false answer can only make `init` refuse.

Requiring an answer from the running nodes was rejected: a first deployment has none, and `secrets/` may
be on a machine with no network. So with nothing in reach `init` still makes new keys, and the nodes are the
last defence. They refuse files that change a known log's keys, and a data folder marked with other keys.

## The recovery keys

`notice trust` changed no revision, so nothing could tell a backup from before it, and `init` on that backup put the
earlier keys in `public.json`. The keys and the notice are now part of `config/cluster.json`. A change to them is a
revision like any other, and the check above covers it. It still needs no secrets, since only that file is rewritten.

Raising the revision alone would not have been enough. The refusal tells the operator to restore the latest `config/`,
and the `recovery/public.json` that was left from the backup had precedence over it. So each copy now names the revision
that last changed it, and the latest wins. Release 0.3.0 writes no such date. If its file disagrees with the manifest,
it may be a restore or a later `notice trust` after going back, so `init` refuses until the keys are given again.
Recording the keys in the log was weighed and not built: the first `notice trust` usually comes before any node runs.

The check had been added command by command, and `recover`, the retirement commands, `rotate`, `reseed`, `vouch` and
`kubernetes` had been missed. They all make it now, and it reads the bundles too, for a cluster that is down. Slowing or
pausing a move is left out on purpose.

A review found two ways to lose what 0.3.0 writes after going back. Its notice lost to the manifest's, so the notice with
the highest number now wins, wherever it is. And `recover` would have overwritten its keys, so that makes `init`'s check too.
