# The app acknowledges an outcome

## The problem

A call that repeats an update must never save the value twice, since another device may have revoked that key in between.
So the device remembers each value until the app has had its outcome. Release 0.5.0 forgot the value in memory as the call
returned, and relied on the next save belonging to a later call. But every save stores all changes. On a real cluster, a
`Monitor` that was already under way stored it, the app was killed before it had cleared its outbox, and its repeat brought
a revoked key back, in three runs of three.

## Options

| Option | Result |
| --- | --- |
| Store it with a call that began after the return | Not built. A background call can begin just after the return. |
| End a repeat only at `Acknowledge`, in memory too | Not built. An app that follows the manual of 0.5.0 never acknowledges an update, so it could never put an earlier value back. |
| Let any `Acknowledge` store it | Not built. The background `Monitor` acknowledges its own report. |
| A returned outcome counts in that process, and only `Acknowledge` of that answer stores it | Built. |

## Why it is safe

An attempt leaves storage in four ways: the app acknowledges an answer that names it, the app disowns the label, sixteen
later values push it out, or the process that was given its outcome offers the same value again. None is a guess about
what the app has seen. An answer names its call by the value's digest, so acknowledging the same version from `Own` ends
nothing. It ends the attempt only if it is at or after the attempt's last slot, so a late acknowledgement cannot end a
later call with that value. The base is treated in the same way, and is also stored when an update is sent on top of it,
so that a repeat in another process follows the base of the first call.

An app that never acknowledges pays one conflict after a restart, if it puts back one of its last sixteen values, or if
its base came only from `Own` or a conflict. Attempts whose outcome was returned have their own bound, so that they do
not push out one whose outcome is unknown.

The zero `Report` still acknowledges every answer, as the manual of 0.5.0 said. Without it a program that makes one
update in each run would meet the same conflict for ever. The wrappers' `close` no longer does: apps call it from a
`finally` block, also when their own record has failed.

## Wrong guesses

We first had `Acknowledge` end only an attempt that was marked as returned. That mark reaches storage only if some save
follows, so an answer that was acknowledged by the next process ended nothing. The attempt's slot decides instead.
