# A report's answer ignored `Keyferry-Min-Size`

Class 3. A tester, a model, found it by reading.

**How it showed.** A `report` with a least size that the log had not reached got a proof at a smaller head, and not `behind`. Our own client sends no least size with a report.

**Cause and fix.** The server answers a report by a request for consistency, and left the size out of that. It now passes it on.

**Test.** `TestAReportIsAnsweredAtNoHeadBelowItsLeastSize` fails without the fix, which costs nothing.
