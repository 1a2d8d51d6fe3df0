# reset_keys lost a race with the relay

Class 3. **Found** by the phones' tester, a model: handset/08.

**How it showed.** The service called `reset_keys` while the relay was resolving an earlier edit's conflict. Both rows got an error,
and the thief's key stayed current.

**Cause.** The relay decided from a snapshot without the reset, waited for the row's lock, and wrote its error after the reset had cleared them.

**Fix.** Every statement that writes an error first locks the account. For a conflict or an invalid row the relay skips an account that is
locked, so an open transaction holds up no other account, and the row comes again. An invalid row had the same fault with no overlap at
all, if the reset came during the request to the publisher. It now gets no error if a later reset exists.

**Tests.** "a reset that is still open when the relay meets a conflict is published", and "a refusal of the keys that a reset has replaced leaves no error".

**Cost.** Three more statements for each conflict. PostgreSQL also lets a role lock a row only if it may update some column, as a tester, a model,
found with a role that could only read `accounts`. The README and the changelog give the grant.
