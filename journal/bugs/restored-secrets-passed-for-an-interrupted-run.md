# A restored folder passed for an interrupted `init`

Class 1 and class 3, in no release before 0.5.0. The helper that reviewed [the finishing of an interrupted run](interrupted-rotation-looked-done.md), a model, found both by reading.

`secrets/` is kept offline, so a restored folder often has it from another day. When it is ahead of `config/`, `init` takes that for a run that was cut short, and goes on from the manifest in the secrets.

**The recovery keys went back.** `init` took them from the folder's other files, which were the old ones. With the latest secrets no node was ahead, so nothing refused. It wrote a new revision with the keys that had been replaced, for the next app to ship.
It now keeps those of the secrets' manifest if they are later.

**No node was asked.** `init` called the nodes with the folder's own certificate, and took a folder that would not open for one that cannot ask. So with only the first day's `secrets/`, or a lost or expired certificate, an outdated folder passed. The nodes would
have refused its files, but `public.json` was wrong and the command exited with 0. It now makes a certificate in memory from the secrets, for this and for the questions before it lets go of a log.

**Tests.** `TestAnOldFolderWithTheLatestSecretsBringsBackNoRecoveryKey` and `TestAFolderWithNoCertificateOfItsOwnStillAsksTheNodes`. Both failed first. The cost is one signature.

## Killed at each write

The project's tests make a write fail at each file. We also sent the real program SIGKILL, with `strace`, at each system call that creates, writes, syncs, renames or removes anything in the folder. Then we repeated the command, and compared the
folder with that of a whole run: its files and their modes, each bundle's revision, digest and authorities, and `fsck` of each sequencer.

| Command | Kills | Same as a whole run |
| --- | ---: | ---: |
| A first `init` | 286 | 286 |
| `init` that adds a log | 268 | 268 |
| `notice trust` | 86 | 86 |
| `rotate authority`, each step | 709 | 709 |
| `rotate token-key`, each step | 497 | 497 |
| `rotate certificates` | 163 | 162 |

Six kills came at the very last sync, when the command had done all its work. The repeat of a step then says which step is next, with exit code 1, and that of `certificates` makes one more revision. Another 49 points were never reached, since
`strace` counts for each thread and a sequencer's segments have random names. The Raft log's own test fails each of its operations.

Reading the other commands' writes found one more fault, of class 3. `cohort key` made a device's key in place, so a kill left an empty file that every repeat refused. It now replaces the file whole (the script `device_key`).
`TestAnInterruptedRecordIsFinishedByItsRepeat`, `TestALogHasRetiredOnlyOnceItsWholeArchiveIsWritten` and `TestAnInterruptedChangeOfRecoveryKeysIsFinished` are new, and found nothing.
