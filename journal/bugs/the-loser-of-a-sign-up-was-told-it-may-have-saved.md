# The loser of a sign-up was told that it may have saved

Class 3, found when a test's new phone raced an import. A call that lost the race for version 0 got a conflict with `MaybeSaved`, though no call had come before it.
An unexpected first version might be a copy from a log that is gone, so the state does not mark the attempt as missed.

A call that made the only offer of its value, and has itself seen another write in that slot, now says so. `TestTheLoserOfARaceToSignUpIsNotToldThatItMayHaveSaved` fails without that.
