# Two lies at a seal went unnoticed

Class 1. Found by the search for dishonest logs, in seeds 2,000,000 to 2,099,999 on 94e73df, which showed no other fault. Neither comes from this round's fixes, by reading. No rule of the search was changed.

## A copy after the record, from a log that is gone (seed 2,073,140)

**How it showed.** A log was sealed and retired without an owner's label. A contact was told that the label is absent, and the successor then added the right value. The owner saw a true copy, and said nothing.

**Cause.** A late copy was found by way of its tombstone, which an owner that slept through the retirement never reads. Had it looked before the copy came, the absence would have been an alarm.

**Fix.** The owner already kept which entry added the copy. If the label had a version in the log that is gone, a copy after the record of the final head is now an alarm, once.

**Argument.** An honest log is sealed only when every label with a version has its tombstone, and a mover writes that only after it has seen the copy, an erasure's mark included. The record comes after the seal. The copy's entry is exact, and the record's is
exact or an upper bound, so neither can make the alarm false.

**A wrong guess.** We first counted a value that the log should have inherited, too. A recovery may have lost that, and two tests of honest recoveries raised the alarm. It now counts only on a device that has followed no notice.

## A successor that ended without the record (seed 2,058,288, and 3,000,891 later)

**How it showed.** The successor was itself sealed without ever recording the first log's final head. `Monitor` said "unfinished" for good, and so never closed a log or looked for late copies.

**Cause.** A missing record became an alarm once the successor's time was 90 days past the seal. A sealed log's time stands still.

**Fix.** A record that is absent at the successor's final head is an alarm at once.

**Argument.** The absence is proved at a head after which the log signs nothing. In every release, `migrate start` refuses to move a log that lacks its predecessor's record, unless a recovery filled it, and phones then forget the predecessor.

## Tests and cost

`TestACopyAfterTheFinalRecordIsAnAlarmOnceThoughItsLogIsGone`, `TestALogThatEndsWithoutTheRecordOfTheOneBeforeIsAnAlarm`, and both seeds in `TestSeedsThatOnceHidALie`. Two tests of a log that comes back now expect the first alarm while it is gone, and still
the second. In `TestALateCopyIsAnAlarmOnceARetiredLogIsBack` the copy now comes before the record, so that only the tombstone can show it. No request or stored byte is added.
