# A revived key is an error, and every seal is pinned

Two defaults left a safe step to the app or the operator. Three other findings stay as stated limits.

## `Lookup` returned a revived key

After a recovery that lost a revocation, `Lookup` returned the revoked key with no error, and only set `Reverted`. The
README's own sample did not read that field, and neither would most apps.

| Option | Verdict |
| --- | --- |
| Return the answer beside an error | `Sync`'s results embed the answer, so an app that tests `Found` and not `Err` would still use the key. |
| An option that allows flagged answers | It would be set once for every label, and the app would be back where it was. |
| **Put the answer inside the error** | Chosen. The returned answer has only its label, as with any other error. The app that wants the value names `RevertedError`, one label at a time. |

The rule for flagging has not changed. The error is made after the call has stored everything, and `Monitor`'s own lookups
do not pass through it. It covers a flagged absence too, since an app may fall back to sending in the clear for a
contact with no account. `Sync` ranks it below every other error, so an app that tolerates it still hears of an outage.

`Own` and `Replace` still return a flagged answer, because the owner needs it as the base of the repair. So does
`LookupVersion`, which says nothing of what is current. `keyferry lookup` exits with 1 and prints no value unless it is given
`--allow-reverted`. Printing the value and failing would have left `keyferry lookup --json | jq .value` unsafe.

**The cost.** An app that only looks labels up now gets errors for a flagged contact until it monitors and acknowledges. If the
directory lists the value, the errors last until the owner saves again. After a theft that can be many labels at once.

**What remains.** Acknowledging the caveat clears a flag that the device raised by itself, and `Lookup` then returns that key
with no error. The acknowledgement says that the user was told. The examples keep their own note of the value after it.

## A confirmed seal had no pin

`public.json` pinned only unconfirmed seals. Whoever later stole a sealed log's key could sign another end to it, and a
new installation, which starts from the first log, would follow that to the thief's log. A pin costs about 150 bytes.

`migrate seal` now adds the pin, from the final head that it has just verified. `init` adds any that are missing, which covers
a directory that was sealed by an earlier release or from another folder, and `status` says when one is. A pin is never
replaced: if a log shows another end than the pinned one, `init` fails. If the folder cannot be written, `migrate seal` says so
and still succeeds, since the seal stands and a script must not conclude otherwise.

A pinned phone that has followed a tombstone without having seen the seal asks the old log for it once. An app that shipped
before the seal gains nothing until its next release.

## Stated limits

- **A replayed answer passes for `max_behind`.** An honest but slow replica gives the same bytes, and the answer carries its time.
- **Lookups succeed without `Monitor`.** Monitoring is the app's duty.
- **A deadline in a log that retired unread is not checked.** Take two histories, in which the expected value is written
  before the deadline and after it. The phone wakes once the log has retired. It can read the next log, whose copy has the same value and
  carries the move's time. It can read the archive, which has the seal and the log tree's hashes, but no proof about any label. Neither says
  which entry first held the value. So a rule that raises an alarm for the late history accuses the honest one too.
  The test that demanded that alarm is replaced by one of what we do promise. Both histories report the value as a change,
  a value that never came is an alarm, and so is a late one if the phone reads the log before it retires.
