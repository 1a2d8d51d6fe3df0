# An import counted its own records as already there

**Class 3.** A lead of a tester, a model, whose first import under overload said that 137,216 records were already there. That is 67 whole batches. Release 0.4.0 has the same code.

**How it showed.** We stopped one replica for 18 s in an import of 60,000 new labels. It said that 20,480 were already there, and said nothing of the kind without the stop. Both times the log gained exactly 60,000 labels and 60,000 versions.

**Cause.** A batch whose answer is late is sent again, and finds what its first attempt wrote. A replica says so only if its view has the same bytes as version 0, so nothing is lost or doubled.

**Fix.** The message now says what the number counts. The number, and `already_there` in JSON, are unchanged. The script `input` checks the words.

**What lost.** An exact count needs each record's position from the replicas, since three layers repeat a call. That is a change of the protocol for a number on which nothing depends.
