# A phone that came late missed a record that had been taken back

N36, class 1. These were the three gaps that the security page admitted.

**The first gap.** A log could announce a successor, send the phones of the day there, and drop the record. A phone that met the log later
monitored the record only from then on, so it stayed in the old log with no alarm. We had accepted that to spare new installations the
log's past.

**Fix.** A device monitors the logs' records from the first entry of each log that it has met running. A log that it first meets sealed sends it
on, so that past cannot strand it. The search no longer excuses a late phone as being on a fork. A device that has begun its ownership
under an earlier release keeps its start.

**Argument.** A seal is confirmed only if a distinguished entry holds the record. The late phone now checks every distinguished entry, so it
meets that one, and then a later one that lacks the record.

**Test.** `TestARecordThatWasTakenBackAlarmsAPhoneThatComesLater`.

**Cost.** A new installation's first `Monitor` reads one page for each 64 distinguished entries in the log's life, which at the default window is
one or two pages a year. Not measured.

**The other two gaps** are a stale value for `max_behind` after a seal, and an unconfirmed seal. [Neither can be closed](what-no-client-can-tell.md).
