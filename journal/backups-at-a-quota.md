# Only a new root makes garbage

## The problem

A bucket over its quota takes removals and no writes. A run therefore could not replace the root, which is how it stops an earlier run from committing, and so could not
safely remove what a killed run had left. Release 0.6.1 added a second way to stop a run: remove its *permit*, unless it had written a *claim*. That rests on an upload
happening once. A proxy that repeats the permit's upload revives the run, which commits a manifest whose objects are being removed, and then removes the backup before it.

## The options

| Option | Verdict |
| --- | --- |
| Check the listing again before the commit | It was there already. Any check leaves a window before the commit. |
| Upload the permit conditionally | A repeat after the removal meets its condition again. |
| Delete the permits | Chosen. One rule is left, and it needs nothing of the store but the conditional replacement of one object. |

A folder had a similar short cut, for a disk that 0.6.0 had filled: it removed an unfinished run's objects on the strength of the lock alone. That went too.

## The argument

A run commits only by replacing the root that it wrote when it began. Let a reader see root R. Any later manifest names only objects that R's manifest names, objects of R's own run
if that has not committed, and objects of later runs. Every other object is garbage for good, so its removal may be delayed or repeated. A repeated upload
brings back the same bytes under the same name: at worst garbage, which the next run removes. A repeated replacement of the root fails its condition, since the root never returns to earlier bytes.

A refused run removes only that garbage. It uses the listing from before it read the root, so it cannot touch a backup that was begun afresh in an emptied place meanwhile.
Its advice names a run's objects only if that run has not committed.

## What it costs

A killed run that has filled a quota now needs a person, who raises the quota or deletes the objects that the message names. Each run makes two uploads, one download and one listing fewer.

## What the test found

`TestTwoRunsThatPauseAtAnyCallsLeaveAWholeBackup` pauses two runs at every pair of calls, and repeats the uploads. It found a fault that we had not looked for. A run that was overtaken between reading
the root and reading the manifest called the backup damaged, and advised deleting the place. It now looks at the root again, and says that another run is writing.
