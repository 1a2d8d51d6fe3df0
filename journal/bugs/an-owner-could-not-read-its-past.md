# An owner could not read its own past

**Found** by a tester, a model: admitted/18, which is part of K56. Under `lookup-latest`, `LookupVersion` of an owned label was forbidden.

**Cause.** It always sent the lookup token.

**Fix.** It sends the owner's token if the device owns the label.

**Test:** `TestAnOwnerReadsItsOwnPastWithItsOwnToken`, which fails on 0.6.0.

**Cost.** None.
