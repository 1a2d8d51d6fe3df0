# Foreign versions were left to a report that never came

**Found** by testers, all models: phone/11, phone/12 and leads/07. An app merged a thief's key after a conflict, the log ended, and no change or caveat named the label.

**Cause.** `Missed` left out the last foreign version, expecting its copy to be news. `past` counted any version 0 as a copy that had been read.

**Fix.** When a log is gone, each foreign value that an update met gives `CaveatUnread`. Version 0 counts as read only if no update saw other bytes there.

**What failed.** The first version broke seed 119 of the search: a lossy recovery revives the device's own earlier value, which then passed for another's. We eased the search's rule, and have taken that back. Such a value is now left to `CaveatReverted`.

**One rule of the search was wrong,** as seeds 5531, 8580, 8621 and 10344 then showed. In those a recovery keeps every head, but puts back a value that the owner had replaced. The operator wrote that version, and no loss is admitted, so it is as foreign as a thief's. The search took any value that a phone had once written for that phone's. It now knows who put such a version there, and excuses nothing else.

**Argument.** The fix only adds caveats. Its one exception is a value that an uncompared mark suspects. An update can go past that value only once some call has returned it, and `judgeValue` stores `CaveatReverted` with the value before any call does. `Adopt` makes a notice's marks after it has left the old logs, so that a new mark excuses nothing in them.

**Test:** `TestEveryForeignVersionThatAnUpdatePassesIsNamed` keeps a ledger over short orders of thefts, merges, lost replies, moves, retirements and recoveries. It fails on 0.6.0.

**Cost.** A label may get both the caveat and a change for the same value.
