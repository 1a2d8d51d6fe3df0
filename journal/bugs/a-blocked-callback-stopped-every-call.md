# One blocked callback stopped every call

Class 2. **Found** by the phones' tester, a model: handset/06.

**How it showed.** One call of `Tokens` ignored its context. After a recovery, every other call on the phone timed out.

**Cause.** Following a notice cancels the running calls and waits for them, and that one was inside the app. `Archive` could do the same,
and could also block the proof of the device's heads, for which every call waits.

**Fix.** Both run on a task of their own, and are awaited only while the context lasts. The mobile wrapper's copy of this is gone.

**Tests.** `TestACallbackThatBlocksStopsNoOtherCallAfterARecovery` and `TestACallEndsWithItsContextThoughACallbackBlocks` fail without the fix, for
both callbacks. Their first versions passed for `Archive`, because a task in the background happened to meet the one blocked call.

**Cost.** One goroutine for each request's token, which took 1.5 µs and 224 bytes on a busy machine.
