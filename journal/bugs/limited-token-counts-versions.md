# A token that may look up nothing could count any label's versions

**Class 1, fixed.** Case `argued/14` (N16). [The design's entry](../limited-tokens.md) foresaw it, and the tester of argued bugs, a model, showed it.

**How it showed.** With `lookup_labels: []`, contact monitoring was answered for a version that exists and refused for one that does not. Polling showed when anyone changed keys. In a move, the search for a tombstone gave the count too. No value leaked.

**Cause.** Both were open to every token on purpose: if the list limited them, a log could show a false key and then take the label off its victim's list. And a server does not know who looked up what.

**Fix.** A token learns nothing of an unlisted label that its holder has not been shown. The request proves an earlier search by ending with the *commitment* of the greatest version that it asks about. A request with none is refused before the label is read.
The prover compares the commitment before anything else, and a wrong one gets the same refusal as a version or label that does not exist. The search for a tombstone works the same way, and is still answered only if it ends in one, or a former contact could poll for the next change.

The phone sends the draft's request first, and adds the commitment only after `forbidden`. It had the commitments of the versions that it watches already. It now keeps a tombstone's too (`keyferry client 5`).

**Argument.** The server's side: a commitment is a MAC under a random opening, so only an answer about that version gives it. An answer with it shows only versions up to that one, whose existence follows from it.
The phone's side: it verifies the same proofs as before, and no refusal ends a duty. `forbidden` with the proof, or with none to give, is a `LabelError` at each `Monitor`, and keeps the log from being closed. So an honest log never refuses a phone of this
release, and a dishonest one gains nothing over the refusal that it could always give. `invalid` in answer to a request with a commitment is what a server of 0.4.0 says, so it counts as an outage and no suspicion. It takes a `forbidden` to get there, which was no alarm either.

The refusals are the same bytes, but not equally quick: a version that exists has its commitment read. We did not measure that, and the manual has always said that timing can tell.

**What lost.**

| Design | Why not |
| --- | --- |
| Decoy proofs for versions that do not exist | They would have to be a consistent false history for every label, on every server. |
| A version's search key as the proof | Any server could check it alone. But a search also gives the keys of versions that do not exist yet, so a former contact could poll for those. |
| Limit monitoring to the list, and end the duty with a caveat | The smallest change. But the caveat would be common, and so would hide the very forgery that monitoring is for. |
| A header or a field of batches, sent always | It needs a place on four transports, and two releases. The request's own body already travels everywhere, and asking again after a refusal keeps new phones working with old servers. |

Our first attempt stopped at "this needs two releases", since an old app cannot send the proof. That is so, but it only matters for tokens with `lookup_labels`, and the account service can list more for old apps. So it is an upgrade step.

**Cost.** One more round trip for each page of contacts that has an unlisted one, at each `Monitor`; not measured. Up to 64 bytes of state for each moved contact. Apps of earlier releases fail `Monitor` with `forbidden` while they watch an unlisted label,
which after an update includes their own. A tombstone that an earlier release followed, and no longer watches, must be listed for one `Monitor` of this one.

**Seeds.** The search for dishonest logs, whose logs also refuse with `forbidden` and `invalid`, passed the fresh seeds 7320000 to 7323999, and after the last mending below 7330000 to 7332999. It has no tokens with lists, since the fault was the servers'.

**Tests.** `TestALimitedTokenCannotCountAnotherLabelsVersions` compares every refusal with an absent label's, at each kind of server, before and after a move. `TestACommitmentProvesASearchOfItsOwnVersionAlone`,
`TestALimitedTokenMonitorsEarlierLookupsThroughAMove`, and the three in `client/unlisted_test.go` hold the other side.

## A bug of this fix

The tester of devices, a model, found it (devices/06, class 2). A phone from 0.4.0 that had followed the tombstone of its *own* label never got that commitment, since `Monitor` does not search for an owned one. After a sign-out the search was due and
forbidden, so the log could never be closed. The owner's state has the commitment, and loading now copies it to the contact. The third row of `TestAPhoneClosesALogWithTombstonesThatHaveLeftItsList` shows it.

The tester of the clients' proofs, a model, found two more (proofs/06, class 2). A contact that was forbidden for good failed its whole round, and was then set aside like a label that cannot be checked, of which a pass takes only sixteen. With more, the round that
also carried a second account's check never committed, so a write to that account went unreported behind the error. Such a refusal is now a finding of a round that commits, like a failed lookup, and there is no limit (`TestAnyNumberOfForbiddenContactsStopsNoOwnersCheck`).

And while a label's holder was still of 0.4.0, a phone that had once added the proof went on sending it, though an old server would have answered the plain request. It now goes back to the plain one after `invalid`, four times at most in a pass, so that a log
cannot send it to and fro for ever (`TestAnUnlistedContactIsMonitoredWhileSomeServersAreOld`). If every server that phones reach is new and the holder is old, `Monitor` is still refused until that is upgraded, so the changelog says to roll replicas before lookup servers.

**A short budget never got past them** (class 3). A second reviewer, a model, showed in a unit test that a pass did not store which contacts were forbidden. So each `MonitorWithin` asked about them again, two round trips for each hundred.
A contact now stores the pass in which it was forbidden (`keyferry client 6`). A later call of that pass leaves it out, and still names it in a `LabelError`, so the pass cannot end in success or close a log. The next pass asks again.
Counting it as checked would have needed no new field, but the last call would then have succeeded with the duty undone. The cost is one small write for each such contact and pass, and a mended token is used only from the next pass on.
`TestTheLeastTimeFinishesBesideHundredsOfForbiddenContacts` shows it, in a running log and a sealed one.
