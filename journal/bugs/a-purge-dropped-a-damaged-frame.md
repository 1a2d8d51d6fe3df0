# A purge dropped a damaged last frame

A lead from reading the code, by a model. We showed it with a test, and class it as 1, since it loses committed entries.

After the seal a sequencer rewrites its Raft log, to get trimmed values off the disk. `wal.Rewrite` read the log back from the disk to do so. `Read` takes damage
to the last frame for a torn write and leaves that frame out, which is right after a crash. But this writer was alive, and had synced and acknowledged the frame. The new log
had no trace of the damage, and lacked the entries. Here that is usually the command that gives the final head.

Our first thought was to fail on a torn read. That only moves the loss to the next start, where the frame passes for torn again.

So `Rewrite` is gone. `Node.Purge` asks the task that writes to replace the log with the copy in memory. That task is the only one that appends, and it has
just put in memory all that it synced, so the copy is the whole of what the node has acknowledged. Trims come from the task that asks for the purge, and none follows the final one.
The purge now heals the damage, and reads nothing.

`TestAPurgeKeepsEntriesThatTheDiskHasDamaged` shows it. The fix costs nothing that we can think of, and we measured nothing.
