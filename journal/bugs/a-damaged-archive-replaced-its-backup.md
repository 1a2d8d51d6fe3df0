# A damaged archive replaced its backup

Found by the tools' tester, a model. 0.6.0 has it too.

**How it showed.** One tile of a retired log was zeroed in the operator's folder. The next run took that for a change, deleted the sound copy, and exited with 0.

**Cause.** Every file of the operator's was treated as one that may change. A log's archive only grows.

**Fix.** Such a file replaces a sound copy only if it begins with that copy. Otherwise the run keeps the copy and fails, until the operator has chosen one.
Receipts and notices are still taken as they come.

The same tester found that a stray file which 0.6.0 had taken from `erasures/` stayed for good, and that `--give-up` refused it. It now goes while the folder has it, and can be given up otherwise.

**Tests.** `TestFaults/a_spoilt_tile` and `TestFaults/an_inherited_stray_file`, which fail without the fix.

**Cost.** A run reads each file of an archive twice.
