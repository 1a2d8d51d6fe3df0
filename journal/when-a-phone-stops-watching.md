# When a phone may stop watching

## The problem

Release 0.2.0 checked each step of a move, and a dishonest log could still serve a forged key for twelve weeks with no alarm
and no fork. Every such story had the same shape: a phone stopped looking at a log, or at a label, because of something that only it
had been shown.

| The log shows | 0.2.0 stopped | Now |
| --- | --- | --- |
| a successor and a seal in entries that never become distinguished | watching the old log | a caveat, or a pin |
| a seal whose final head is never recorded, or recorded and then dropped | asking the old log | a refusal, or an alarm |
| a tombstone, and later a version after it | asking about that label | an alarm at the next `Monitor` |
| an archive, while the log is briefly silent | monitoring, for good | the checks are kept, and the log is tried again |
| a successor with a `max_behind` of a century | requiring fresh heads | the app's bounds apply |
| a copy after the record of the final head | doubting an absence | an alarm |
| no `Keyferry-Sealed` header | looking for the seal | an absence needs proof that there is no seal |

`docs/security.md` has the argument that results. The options below were weighed on paper unless a result is given.

## An unconfirmed seal

Refusing such a seal would strand every phone of a log that 0.2.0 sealed. An error from `Monitor` would hide real failures behind a
permanent one. A new value of `History` would stop `Attest`, so those logs could never retire. A flag alone would be missed by an app
that only shows `Report.Changes`. So it is both a flag and one change with no label, and the phone carries on.

We first raised the caveat only once the device owned a label or had followed one. That took a saved bit on the lookup path, which
grew the state of clients that are meant to keep none, and it spared only devices that do nothing. We took it out.

State from 0.2.0 does not say how a closed log was sealed, and that log may be gone. Such a device sets the flag and raises no caveat.

## Remembered tombstones

Forgetting tombstones at each `Monitor` costs no request then, and the next lookup gets the right value. But the forged value that
the phone had already accepted would never be reported. So the phone searches again: one search for each moved contact and `Monitor`,
during a move only. A lookup of a remembered label still takes one request. A sleeper has followed no tombstone, and pays nothing.

The owner notes its own tombstone among its contacts, so that one check at closing covers late copies for both roles. Our first version
left out the version count, and the honest stories at once raised "a version after a tombstone" on phones that had looked up their own label.

## Archives and receipts

The first design was to accept an archive only with a verified receipt. A receipt names its own operator key, so a dishonest operator
writes one in a moment. Requiring it would therefore stop no forgery, and would refuse lookups that need nothing from the old log but its seal.
What catches the forgery is to keep the owner's state and try the log again. So the archive always lets the phone go on, and a
missing receipt is a caveat. The cost is one request with no token for each `Monitor`, for as long as the log stays away.

## Absence without the header

The final head proves a newer label absent, truly. Only the seal says that this means nothing.

| Option | Cost | Verdict |
| --- | --- | --- |
| Search for the seal with every lookup | a second proof for all lookups | too dear |
| A header that says "not sealed", and a search if it is missing | none | an unsigned hint would still decide |
| Search for the seal after an absence | one round trip for an absent label; one more item in a batch | built |

A found value needs no such check, because an honest sealed log has only tombstones. A dishonest one gains nothing over serving the head before.

## How late is overdue

A missing record of the final head is refused from the start, so the alarm only has to come in the end. It must never come from an honest
operator whose `migrate seal` died half-way, and a multiple of the window would be seconds in a test cluster. It is 90 days, by the two logs' own timestamps.

## What the seeded search added

With the stories above fixed, the search over dishonest logs found three more: an archive whose final head is never recorded, which has no
timestamp to be overdue by; a successor that is sealed while its predecessor runs on; and a version after a tombstone, which we had
reported as a plain change once the account had moved twice. The first two are caveats and not alarms, since a lagging honest replica can look the same.

## The frozen list

A receipt's folder proved the list of cohorts by a greatest-version search, which looks no further back than the last distinguished entry.
A search for version 0 starts at the root, and catches a swap only if the old list was in an entry on its path. Only owner monitoring from
entry 0 sees every distinguished entry, so the folder keeps those responses, one for each 64 entries. Folders in the first format cannot be told
from a deliberate downgrade, so they verify with a warning.
