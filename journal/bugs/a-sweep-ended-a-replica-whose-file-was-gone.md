# A sweep ended a replica whose file was gone

**Found by** the tools' tester, a model. A partition's files were removed under a running replica, and labels were erased before the scrub came. The replica exited, where the manual promises a repair.

**Cause.** Only a scrub and a start took a missing file for damage.

**Fix.** Any failure of an open store that comes from a missing file is damage. We did not ignore the error, as the tester suggested, since a file on a volume that is only hidden may still hold an erased value.

**Test.** `TestAReplicaOutlivesFilesThatAreRemovedUnderIt` fails without the fix, for partitions and for the journal. The tester's script passes.

**Cost.** The replica leaves service for the repair's check.
