# `init` asked no room of a replica that only gives

A tester, a model, once saw `init` accept a re-cut whose giver had 1.5 MB free. The storage fixer, a model, showed it on real processes. It is class 3: the manual says that `init` refuses
a re-cut for which a replica has no room. Nothing is lost. The check was in no release.

**How it showed.** A log's only replica took an import of 15 MB, nearly all in one epoch, and its disk was left 1.5 MB. `init` added a second replica. The first handed half its partitions over, and then
waited for disk, so the log stood still.

**Cause.** The estimate was zero for a replica that gains nothing. But a drop rewrites the journal, and the least piece of that is one epoch. The files that it removes usually make that room,
but not while the partitions are only in the journal.

**Fix.** A replica that drops anything asks for twice its share of the journal's longest record, or for the room of a repair if that is less. It takes off the files that go, and adds one block for its manifest. One that also gains asks for the larger of the two needs.
The check only refuses, and nothing that deletes has changed.

**What we weighed.** Twice the whole record is what a waiting replica goes on with. On real processes that asked for 26 MiB, and more new replicas would not have lowered it, though the refusal advises them.
With the share it asked for 13 MiB, but failed `TestAReplicaIsAddedToACellWhoseDisksAreFilling`, where one epoch is huge and already merged. The replica then falls back on a repair, and refusing would have barred the way out of a full disk.
It now asks for 10 MiB. With the disk enlarged by 2% at a time until `init` passed, the re-cut ended.

**What is left.** It is an estimate. An epoch that is nearly all in the partitions that are kept, or one that comes after the question, can still make the giver wait, as before.

**Test.** `TestTheRoomThatAGiverAsksForIsEnough` fails without the fix.

**Cost.** `init` can refuse a re-cut that would just have fitted, since it asks for up to twice the need. The question reads the sizes of the journal's records, which are in memory.
