# The pipeline never reported a long reply's progress

**Class 3.** A lead of the connectors tester, a model, read from the code. We showed it only in a test.

**How it showed.** The client waits on for a reply that keeps arriving, but only if its transport says so. The pipeline read each answer in one piece and said nothing. So a batch whose answer
took over 5 s to arrive was hedged and then given up, though over HTTP it would have been waited for.

**Fix.** The reader tells the call each time that 4 KiB more have come, and starts its limit again. It does so under the lock of the table of calls, so no report follows the call's end.

**Test.** `TestALongAnswersProgressIsReported`.

**Cost.** One lock for each read of an answer that needs several. Not measured.
