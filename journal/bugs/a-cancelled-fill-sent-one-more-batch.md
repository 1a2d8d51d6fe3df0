# A cancelled fill sent one more batch

Found by our adapted copy of vault/18. The original stops at the folder's lock, so the copy cancels from a colleague's folder, and pauses the fill just before its first copy.

**How it showed.** After the cancellation, `erase` exited with 0. The fill went on, and wrote the value to the new log. Only `erasures` told of it.

**Cause.** A fill looked for a cancellation after each batch.

**Fix.** It looks before each.

**Test.** `TestAFillThatIsCancelledBeforeItsCopiesMakesNone`. It and the adapted script both fail without the fix, and pass with it.

**Cost.** None: the same read comes earlier.

**What else we tried.** We guessed that such a fill also closes the reopened log again. `closeLogs` already checks, and the test's first variant passed before the fix.

**What is left.** A batch that is held up between that check and its write can still land after an erasure. `erasures` then exits with 3 until the erasure is repeated. The replica cannot simply refuse it, since a mover's copies have the same intent.
