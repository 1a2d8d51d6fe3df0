# The example repeated an edit that could not fit

Case satchels/05, class 3. Found by the tester of satchels, a model.

**How it showed.** One `publish` against an account with no room for another key failed, and so did every later one on that device, even once the account had room.

**Cause.** The example keeps an edit until it has an outcome, and did not count `too-large` as one.

**Fix.** It does now, unless the error also says that the outcome is unknown. Every copy of such a request is refused, so nothing was saved.

**Test.** `TestMessengerAfterMishaps`.

**Cost.** None.
