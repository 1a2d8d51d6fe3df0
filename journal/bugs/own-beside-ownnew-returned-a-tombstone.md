# `Own` beside `OwnNew` returned a tombstone

**Found** by the clients' tester, a model, in a random load. On a moved label, 2% to 6% of new devices that made both calls at once were told that the account had no value.

**Cause.** `Own` had read the tombstone, and moved the account on to the next log. `OwnNew` then replaced that account with one that begins in the old log. `Own` saw that the label lived there, and returned its last search.

**Fix.** `Own` returns a search only if the account that is then in place has read that version. Otherwise it goes round again. That holds whichever call has replaced the account.

**Argument.** A task is current only once its account has as many versions as its search, so the new condition fails only after another call's change. It adds no check of the log, and removes none.

**Test.** `TestOwnBesideOwnNewReturnsNoTombstone` calls `OwnNew` at each of the first four saves of `Own`, and failed at the second.

**Cost.** `Own` reads the label again after such a race.
