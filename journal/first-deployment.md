# The first deployment, from the manual alone

Every test until now had started its cluster through package `local`, which writes its own bundles
and runs on one machine. So we followed the README, `docs/deploy.md` and `docs/runbook.md` as a new
user would, and opened the source only when something went wrong.

The program was built from the working tree at about `052e457`. We used ten virtual machines of one
core, at least 2 ms apart. Each log had three sequencers and three voting cells, with a sequencer and a
replica to a machine. The old log was P-256, with a witness, and the new one Ed25519. All other
settings were the defaults. We copied bundles with `cp -a` and started nodes by hand, so the systemd
unit and the manual's `rsync` lines were not tried. Each figure is from one run.

## What happened

| Step | Result |
| --- | --- |
| `init`, copy, start | Seven nodes ready at the second look, 6 s later |
| Import 100,000 accounts | 29 s |
| `lookup`; `update` | About 35 ms, process start included; 0.4 to 1 s |
| Grow a voting cell from one replica to two | Ready 1.7 s after the old replica reloaded. None of 250 lookups failed. |
| Add the new log, a mover and the registrar | No restart |
| Restart a sequencer with an empty disk | Recovered in 44 ms |
| Move 1% | About two minutes, nearly all of it the idle lease |
| Move the rest | 46 s |
| Erase one account before the move and one after | `grep` found neither value on the old log's machines, nor on the one of the new log that we searched. It did find a value that was not erased on the old log's replicas. |
| Seal, freeze, except a cohort, record, retire | Each under 2 s, and refused with names while a step was missing |
| A late phone, with the old log stopped | Found its account's newer version through the archive, after 5 s spent on the old log |
| Drop the old log from the file, rotate certificates | No restart |
| Cut the power to every machine | **No node could start.** |

## Three bugs

**Nobody synced the bundles.** `init` writes its files durably, but `cp` and `rsync` do not. The power
went about half a minute after a change, and every node woke to an empty `cluster.json`. The simulator
cannot see this, because it hands a node its layout in memory. The drills cannot, because a killed
process loses nothing. Two worse cases follow from the same cause, though we saw neither: a node that
had voted under one revision could wake with the one before, and a new log's first `data/` could be lost
on every sequencer at once.

A `sync` in the manual would have worked only for those who read it. Instead a node syncs `config/`
before it takes a revision up, and `data/` at its start. We then cut the power a few seconds after a
first start, and again 2 s after a rotation. Both times every node came back, with the saved values. No
automatic test covers this. A cut in the half second before a node looks can still empty a file, and
the error now says to copy it again.

**A lookup just after an erasure failed for good.** It said `erased: kt: the value was erased`, and
the same lookup succeeded a moment later. Our first guess was a replica that lagged, but on one machine 30
tries gave no failure. They had used whole copies and new phones. A replica in a cell of two
answers a phone that holds a head at the previous head for 60 ms, to spare it a wait for the mate, and the
erasure had destroyed that head's value. With that shape 24 of 30 lookups failed. A greatest version is
never erased at the latest head, so the replica now says `behind` and the client asks again: 0 of 30.

**A witness could write to any label.** We found this while filling in the table of who is trusted
for what in `docs/security.md`. The call that passes a client's request between replicas checks no token,
and witnesses use it to ask for consistency proofs. A witness is meant to run far from the cluster, and
its certificate saved a value in a test. It may now ask only for those proofs, and only replicas and
operators may pass on an update.

## Smaller things

| What tripped us | Now |
| --- | --- |
| `fsck` on the registrar was a usage error, though its disk is the only one with no peer | It is checked. |
| `init` kept the bundles of removed nodes in silence, signing keys included | It names them. It does not delete them, since a node may be running from one. |
| `migrate wait` printed one line over 20 times, with no hint of how long a lease is | `start` says how long, and an unchanged line is repeated only every 30 s. |
| `start` and `resume` promised 15 and 20 minutes for a move of 46 s, from the rate before the change | They give no estimate. The first one from `wait` is still far too long. |
| `status` and `migrate` took a retired log for one that was down | They say that it is retired. |
| `erase` gave a bare "connection refused" while the retired log was stopped but still in the file | It says that the erasure is incomplete, and what to do. It does not skip ahead, since a log that is only down could still pass the value to a mover. |
| The manual did not give the import's format, or say that the new log's addresses are recorded for good | It does. |

We left the late phone's 5 s. It happens once, and going to the archive sooner would give up the
phone's monitoring on a brief outage.

## On one machine

We also drove each command as an outside script would: empty, binary and overlong labels and values, a
folder with a space in its name, leaders and a whole log killed by the process IDs from `status`, and `up` after
`down`. Every `--json` gave one object and the documented exit code. In 25 tries, a new phone saw another's
update at once. A value that starts with a hyphen needs `--` before it, as usual.

Import files, rosters and cluster files, saved in some 70 other ways, were read alike or refused with
the cause. The programs installed from a clone, from a `file://` git URL, and as a module version from a
local proxy. The demo then ran outside the checkout in 31 s, on a busy machine, and left nothing behind.
