# A restored folder passed for an interrupted `init`

Class 1 and class 3, in no release before 0.5.0. The helper that reviewed [the finishing of an interrupted run](interrupted-rotation-looked-done.md), a model, found both by reading.

`secrets/` is kept offline, so a restored folder often has it from another day. When it is ahead of `config/`, `init` takes that for a run that was cut short, and goes on from the manifest in the secrets.

**The recovery keys went back.** `init` took them from the folder's other files, which were the old ones. With the latest secrets no node was ahead, so nothing refused. It wrote a new revision with the keys that had been replaced, for the next app to ship.
It now keeps those of the secrets' manifest if they are later.

**No node was asked.** `init` called the nodes with the folder's own certificate, and took a folder that would not open for one that cannot ask. So with only the first day's `secrets/`, or a lost or expired certificate, an outdated folder passed. The nodes would
have refused its files, but `public.json` was wrong and the command exited with 0. It now makes a certificate in memory from the secrets, for this and for the questions before it lets go of a log.

**Tests.** `TestAnOldFolderWithTheLatestSecretsBringsBackNoRecoveryKey` and `TestAFolderWithNoCertificateOfItsOwnStillAsksTheNodes`. Both failed first. The cost is one signature.
