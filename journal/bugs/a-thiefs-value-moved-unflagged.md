# A thief's value that had moved was served with no flag

toolshed/04, **class 1**. Found on real processes by the toolshed tester, a model.

**How it showed.** Values were written after the trusted head, and a mover copied some. `recover --stolen` kept them, since no fill overwrites a label. Phones that had known a label were told, but a new contact got the value with no flag.

**Cause.** The fill only counted such labels, and a stolen log added nothing to the list of doubts.

**Fix.** The new log lists its first version of each label that had not moved as of the trusted head, if that head has another value, or if a later copy shows that the label began after it.
The dry run and the manual no longer say that every later update is lost, and the manual says how to drop those values.

**Argument.** It only adds flags, and never to a value that the trusted head has. Its writes repeat the fill's, or send the log its own value, so they create nothing. The client helper, a model, reviewed it.

**What lost.** We first refused such a recovery until the operator had chosen a head of the new log too. That needs a third log, and broke the steps of 0.4.0's manual, and rescue/02 with them.

**Test.** `TestAValueThatMovedAfterATheftIsFlagged` fails without it in all four forms. Both forms of the tester's script pass, and so do 600 fresh seeds, whose model does not require this flag.

**Cost.** An honest update from after the trusted head is flagged too, until its owner saves again, since nothing tells it from a forgery. If any label differs, each unmoved one is compared once more, and each that differs is then read, sixteen at a time. Not measured.

**What is left.** A sign-up from after that head is flagged only if a copy of the old log has it, since nothing else lists a running log's labels.

## Open: a fill cannot be repeated once a flagged label is erased

lastrites/02, class 3. Found on real processes by the lastrites tester, a model. It came too late for a reviewed fix, and none was tried.

**How it showed.** After step 5 a flagged label was erased, and `recover` was run with the same copies from a folder that lacked `recovery/`. It failed with "an earlier run has listed others", and asked for those copies.
The fix above brought this to `--stolen`. Other recoveries had it before.

**Cause.** `listDoubts` and `findUntrusted` build the list again from the values that still open, so it shrinks, and it can be written only once.

**Likely fix.** Accept a list that the target already has, if it holds every commitment of the new one.

**Test.** `TestAFillIsRepeatedFromAnotherFolderAfterAFlaggedLabelIsErased` is expected to fail.

**Since then.** [Erasures outlast the operator's folder](../erasures-outlast-the-folder.md) takes up what this entry left open.
