# A read error was never repaired

**Found by** a tester, a model: pages/02. One unreadable sector made a replica exit at every start, though its peers were sound.

**Cause.** Only wrong bytes counted as damage. Disks, btrfs and ZFS report rot as `EIO`.

**Fix.** The stores, the Raft log and the small files read through `durable.ReadAt`, where a lasting `EIO` is damage. A repair's reading of the journal,
and the record of erasures, pass over each page that cannot be read.

**Why it is safe.** The outcome is that of the same sector reading as zeros, which every node already had to survive. A replica still removes damaged files only once it has a verified copy.

**What failed.** Counting every repeated `EIO` as damage failed two fault tests, which rightly require that a disk that has failed as a whole is no damage.
So the file must also still tell its size. An error that a second read does not meet stops the node, as before.

**Test.** The simulated disk gained `Rot`. `TestANodeWithAnUnreadableSectorRepairsItself` strikes each kind of file of a replica and a lookup server, and fails
without the fix. The case passes. No test strikes a sequencer or a witness, and the registrar's tables do not read this way.

**Cost.** One more read after a failed one.
