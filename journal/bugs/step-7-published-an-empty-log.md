# Step 7 published a log that had lost its fill

**Class 1** (backups/05). Found by the tester of backups, a model. It was in 0.4.0.

**How it showed.** A filled log was replaced and wiped, and later added again under its name. The next recovery copied nothing, said that the log was filled, and sent every phone to an empty directory.
A target that was restored or rebuilt while its notice was being signed would have ended the same way.

**Causes.** `recover` believed its file of progress, and never asked the target. And `init` took the empty log that it had itself left in the bundle for proof that the log still existed.

**Fix.** The progress is saved with the target's head that holds all of it. Each later run, and its dry run, requires that head of the target. `init` counts a bundle's data only if its log has an entry.

**Argument.** A root stands for every entry up to it, so a target with that head has every copy that the progress counts. A size would not do, since an empty log passes any size by waiting. A fill by an earlier release has only the size.

**Tests.** `TestATargetThatHasGoneBackSinceItsFillIsNotPublished`, before and after the log has grown again, and the end of `TestASuccessorWithAWrongSettingIsReplaced`.

**Cost.** One call for each million labels, and a small file. A log that was added, never started and taken out again now needs a new name too.
