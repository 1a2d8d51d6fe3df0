# A proven fork was forgotten, or did not stop an update

Cases forks/02 and forks/03, class 1, and the lead about a retired log that returns. Found by the forks tester, a model.

**How it showed.** A fork that a lookup, `Compare` or monitoring's own request had proven was only returned. The next call, on the private
branch again, was clean, and the evidence was gone. Where the alarm was stored, `Own` and `Update` ignored it, and saved on that branch.

**Cause.** Only the anonymous comparison and the owner's versions stored their alarms. Some twenty other places made one and returned it.
`Monitor` even discarded all but one kind from a retired log's address.

**Fix.** One function turns an alarm into the public error, and it saves the alarm first, with its evidence and its detail. So an alarm is
kept even if its caller drops it, or a worse one is returned. An alarm about a whole log stands for every label. The format had kept
evidence only for one kind of lie, and now keeps it for all.

An edge server could meet a million missing copies, so a device keeps a hundred alarms of a kind about one log's contacts. Each lookup
still returns its own. An alarm that rests on unsigned bytes is [not stored](a-gateway-made-a-phone-accuse-its-log.md).

We first meant to store alarms as each public call returns. That loses the second of two, and the one that a background task finds just
before it is killed.

**Tests.** `TestAForkIsKeptWithItsEvidenceWhicheverCallFindsIt`, `TestARetiredLogThatComesBackOnAnotherBranchIsAnAlarm` and
`TestTheAlarmsAboutContactsAreKeptWithinABound`.

**Cost.** After an alarm about a log, no update is saved until the app acknowledges it, even after a recovery. Nothing changes for an honest log.
