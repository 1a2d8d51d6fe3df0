# The outbox example overwrote a phone's revocation

**How it showed.** A phone revokes a key by writing its label. The account is then edited in the database, which never saw that. The relay resolved the conflict, and so published the revoked key again.

**Why it went back and forth.** Holding every such edit [also held the revocation of a thief's write](an-edit-revived-restored-keys.md), so that was taken back. Both rules had to guess, because the two are the same `UPDATE` to the database.

**Fix.** The account service says which it means. `reset_keys` sets keys that owe nothing to the earlier ones, and only its row replaces a phone's write, with no operator. Any other change gets an error.
A reset counts only while the label's revision is below its own, or a relay that was killed after publishing it would repeat it over a later revocation. The function also replaces the operator's two statements for releasing an account.

**Rejected.** Taking `base IS NULL` for a reset, as for an erased label. A first `INSERT` has that too, so filling the table from an older system would undo phones' revocations.

**Left.** After a lossy recovery a phone's write has the reason `recovered`, and the operator's step replaces it. The README says so.

**Tests.** "neither an edit, a sign-up nor a repeated reset undoes a phone's revocation" fails with the earlier rule. The test of revoking a thief's write now calls `reset_keys`, and checks what it did.

## Two faults of resources

- **A locked row used up the database's connections.** `query_timeout` is only the client's, so every 20 s each relay left a backend waiting. The pool now sets `statement_timeout` two seconds lower.
- **A bulk change took quadratic time,** 12.9 s for 20,000 accounts in a tester's run. The check of `fresh`'s foreign key kept a plan from when the outbox was empty. The trigger now forbids that plan, and the step after a recovery commits a thousand accounts at a time.
