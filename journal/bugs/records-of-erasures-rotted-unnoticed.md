# Records of erasures rotted unnoticed

**Found by** a tester, a model, as a lead: damage to a running replica's `erasures-1` was still there at a final `fsck`. It is now load/08.

**How it showed.** One bit of a record flipped on each of three running replicas, 40 s apart. No sound copy was left on any. A recovery without the operator's folder could then have undone that erasure.

**Cause.** Keepers compare the digests in their memory. A line was read only at a start, or when someone who lacked it asked.

**Fix.** A keeper drops the file from the system's cache and reads it again, every 30 s, or at 256 KiB a second on average if that is slower. It forgets each record whose line is bad,
logs a warning, and copies the record from its peers, as after a restart.

**Why it destroys nothing.** Only lines that did not parse are overwritten, and only below where the file ended before the scan. None is overwritten while a record that the process
once held is missing, so a passing fault in reading cannot cost the last copy. A line that reads well again is taken back. Another model reviewed that, by reading.
A restart still forgets what was missing, and overwrites bad lines once it is refilled.

**Tests.** `TestARecordOutlivesDamageToEachCopyInTurn` and `TestAScrubOverwritesNoLineThatItCannotReplace` fail without the fix. The case ends with three sound copies, and three passes of `fsck`.

**Cost.** The file is read at one go, and the keeper copies nothing from its peers meanwhile. That was not measured. No format changes.

**A shortened file was never mended,** as this fix's tester, a model, found. Each addition first reads the file's last page, and failed there, so every `erase` exited with 3 until that node restarted.
An addition now goes on past the gap, which overwrites nothing and costs nothing. `TestARecordOutlivesDamageToEachCopyInTurn/a_shortened_file` fails without that.
