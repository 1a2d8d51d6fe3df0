# The outbox's step after a recovery republished a revoked key over an erasure

**Found** by the tester of [an earlier fix](a-row-republished-a-key-that-a-phone-revoked.md), a model. A name was erased, backed up and registered again, and its
phone revoked a key. A recovery lost both writes. The README's step then published the revoked key, with no error.

**Cause.** The conflict is `erased`, which the relay resolves for a sign-up: a row with no `base`. The step cleared every row's `base`, to say that it edits nothing.

**Fix.** The step sets `base` to `made`. No revision lies between the two, so the row is still no edit, and nor is it a sign-up. Its `erased` conflict is
resolved only with `--phones-never-write`. That needs no change to a user's tables.

**Not chosen:** a `written` conflict where a surviving copy shows the phone's write. The write may leave no trace at all.

**Test.** "the README's step holds a name that the directory has as erased", which published the key without the fix. The test of that step's other
outcome now runs the relay with `--phones-never-write`.

**Cost.** After any recovery, a name that was registered again since the backup waits for `reset_keys`.

**Left.** A sign-up or reset that was published, but was still queued when a recovery lost it, was published again, until [a later fix](a-queued-reset-was-published-again-after-a-recovery.md).
