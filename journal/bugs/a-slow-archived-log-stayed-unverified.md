# A slow archived log left an owner's history unverified

**Symptom.** A lookup took a log's archive after a second of silence. The next `Monitor` found the log serving and checked it to its end, yet reported its history as unverified for good.

**Cause.** Taking the archive sends each owned label on to the next log. When the log came back, the device assumed that it had read the copy there already, when it was too late to hold that to the tombstone.
But neither a lookup nor an update moves an ownership on.

**Fix.** If the ownership has not begun in the next log, it goes back. It then meets the tombstone and the copy by the ordinary rules, so a wrong or stale copy is now an alarm, where it was only news.
Waiting longer for the log would have refused lookups that the next log could answer. Comparing the two values afterwards would have needed a new stored field, and a second copy of those rules.

**Why it is safe.** The ownership returns to the state of a device that never took the archive and whose updates have run ahead, which is an ordinary state. The updates' own state is untouched, so no repeat is forgotten.
Where that state cannot be rebuilt, the history stays unverified as before: the next log has been read, an absence has been met there, it has retired too, or the rule for this log's own copy is unknown.
A log that answers once and then stalls gains nothing that it could not have had by publishing no archive: `Monitor` is refused, or takes the archive again.
