# Monitoring in a background task

## The problem

`Monitor` saved its progress after each round trip, so we first thought that a context with a deadline was already a budget. Reading the
contacts' code showed otherwise. What an owner learns is saved, but in a live log a contact that has been checked usually stays on the list, and only the
call remembers that it was checked. The same holds for tombstones. A phone that is always stopped after two pages checks its first 200 contacts
every time, and the others never.

## Options

| Option | Outcome |
| --- | --- |
| Keep the unfinished call in memory | A background task is often a new process. |
| Return a token that the app passes back | One more thing to store, and it could disagree with the state. |
| Save a "checked at" size with each contact | It rewrites every contact's record on each pass. |
| Save one bookmark for each log | Chosen. Contacts are taken in order, so two labels and a size say it all. |

We built only the last. Plain `Monitor` ignores the bookmark, so what its success means has not changed.

## What had to be got right

- **Any budget must finish.** Each call has a fixed cost: the seal, and the device's own labels. A smaller budget of bytes would pay that for
  ever. So it stops a call only after the call has saved something new. Time cannot be treated so, since the system ends the task anyway.
- **A seal outdates a bookmark.** A tombstone must be searched for at the final head, so the bookmark holds the least head of its searches.
- **A bookmark must not outlive its pass.** Our first design dropped them on success. But while one log kept failing, the other's would
  have stayed at the end of its list, and its contacts would never have been checked again. A call that was not cut short now drops those of the logs that it finished.

With a budget of one byte and a restart before each call, the tests see each of 350 contacts asked about exactly once in a pass.

The bookmark was later found to skip a contact that was looked up between two calls, and the third option [replaced it](client-in-parts.md#what-is-left-of-a-pass).

## A new install

A device installed after a retirement reported that log as "history unverified", which an app would show as a warning about a past that it never had.
Calling it closed would have been untrue as well, and would have had the device attest to it. It is now `HistoryNone`, if the device holds no head of
that log or of any earlier one. That is worked out when it is reported, so states that are already saved get it too.
