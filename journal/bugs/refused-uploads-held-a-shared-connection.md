# Refused uploads held up a shared connection

Class 3. A tester, a model, saw it once.

**How it showed.** One token sent 200 uploads of 900 KiB at a time, past its memory, on an HTTP/2 connection that it shared with lookups. The lookups' p99 was 278 ms.

**Cause.** Such a refusal is held back for 250 ms, and the body stayed unread meanwhile. Four unread bodies fill the connection's window, so no other request's body could arrive.

**Fix.** The gateway skips the body first, and then waits. The p99 was 58 ms, and three times as many lookups went through. Each figure is one run of 6 s in one process, on a busy machine.

**Test.** `TestARefusedUploadIsReadBeforeItsRefusalIsDelayed` fails without the fix.

**Cost.** None: the same bytes are read, sooner. Uploads that wait at the gate of an overloaded edge still hold their part of the window.
