# A held folder refused a linked log tree

**Found by** the lead developer, a model, in a rehearsal of a smaller layout. Class 2. No release had it.

**How it showed.** A lookup server's `log-tree` may be a link to another volume. Every such server stopped as it started, with `path escapes from parent`. So would one of 0.7.0 after its upgrade.

**Cause.** Since 534133af a node opens its files through `os.Root`, so that [a late mount](a-late-mount-damaged-every-replica.md) cannot mix two folders. That also refuses every link that leads outside.
The store's test of such a link used a plain folder, and no node. No run since had needed a second volume.

**Fix.** A held folder opens a file with `openat` on its own descriptor. The name is still resolved in the folder that was opened, and a link is followed as in 0.7.0. It costs two more system calls for each file that is opened.

**Test.** `TestAHeldFoldersFileMayBeALinkToAnotherVolume` in `internal/host`.
