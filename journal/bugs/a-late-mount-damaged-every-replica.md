# A volume that was mounted late damaged its replica

Found by a tester of 0.7.0, a model, as public/01.

**How it showed.** Three machines were rebooted one at a time, and each mounted `data/` some seconds after its nodes had started. All became ready. After the next erasure no replica had
one of the partitions, and `fsck` failed on every volume.

**Cause.** `host.Dir` resolved its path at each call. After the mount, the open files were those under the mount point, and the new manifests that listed them replaced the volume's.

**Fix.** `host.Held` keeps a folder open as an `os.Root`, and every role runs on one: the data folder, a replica's overflow, a lookup server's `mirror_data` and each instance's folder.
The kept revision, the token keys, the owner's mark and the pairing go through it too. `host.Tether` compares the path with the open folder before each change and after each sync, and a watcher does
so twice a second. The process then exits, or a shared server starts that one instance again. An edge has only the watcher, since its files are replaced whole. The systemd unit waits for the mount.

**Why it is safe.** Two things are needed. Names are resolved in the open folder, so no race between a check and a write can mix two volumes. And a sync fails once the path leads elsewhere,
so nothing is acknowledged from the hidden folder afterwards. What was acknowledged from it before is lost to that node, exactly as if it had been restored from an older disk, which every role already survives.

**What it does not do.** The copy under the mount point keeps its values, and no erasure reaches it. The node says so as it exits. I did not have it delete that copy: a node cannot tell a mount over
an empty folder from the unmounting of its only volume, and it must delete last.

**Tests.** `TestEveryRoleExitsWhenItsDataFolderIsCovered`, `TestANodeExitsWhenItsSecondFolderIsCovered` and `TestAnInstanceStartsAgainWhenItsFolderIsCovered` run real processes, and all failed with a folder that follows its path.
`TestMountSeeds` gives the simulation the fault. With the planted bug `folder-followed-by-its-path`, 8 of 8 seeds failed. With the fix, seeds 10000 to 10999 passed. The simulator shares the tether with the product, but not `os.Root`, which `internal/host` tests.

The outside script passes as soon as the unit has `RequiresMountsFor`, since it then mounts first. So I also ran a copy that always mounts late. Both passed, and so did their controls.

**Cost.** One `stat` for each write and each sync. `BenchmarkAppend` writes 4 KiB, three times each way on four busy cores:

| | By path | Held |
| --- | --- | --- |
| Write | 0.73 to 0.84 µs | 1.7 to 2.1 µs |
| Write and sync | 291 to 308 µs | 326 to 490 µs |

The two checks of the second row take about 2 µs, so the rest of that difference should be other work on the machine's disk. Reads of open files are not checked.

**What went wrong.** A directory that is read through an `os.Root` looks up every entry, so `List` reads through a duplicate descriptor. The first tether was a struct with a function in it, and the
simulation panicked where a lookup server compares two disks. Moving `Create` left the planted power cuts with text that did not compile, until the next commit.
