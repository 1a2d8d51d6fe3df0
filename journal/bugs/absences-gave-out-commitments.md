# Absences gave out commitments

**Found** by a tester, a model: edge/15. A limited token collected commitments from made-up reserved labels, tried each on unlisted labels, and so learned which accounts exist.

**Cause.** A proof of absence shows a neighbour's commitment, and a commitment is the proof that a token may monitor an unlisted label. A wrong one cost nothing.

**Fix.** Such tokens get absences only for reserved labels that phones need. Their own and listed labels still show a few neighbours, so a server
also counts each token's wrong commitments. After 16, and then one a minute, right and wrong ones get the same `rate-limited`.
The count is taken just before each answer leaves, so a batch or parallel requests get no more.

**Why phones lose nothing.** An honest phone sends only commitments that it has verified, and right ones are not counted. The refusal is
temporary, so a phone that meets it keeps its duty, and reports that monitoring did not finish.

**Tests.** `TestALimitedTokenGetsNoProofAboutAMadeUpReservedLabel` was not run without its fix. `TestATokenThatGuessesCommitmentsIsSoonToldNothing`
fails without the count. `TestALimitedTokenCannotCountAnotherLabelsVersions` made over 16 wrong guesses with one token, and now has a token for each request.
The case edge/02 did too, so its set-up now fails. A copy with a token for each label, which also requires that none runs out of guesses, passes.
The case edge/03 passes, but its token now runs out of guesses, so it shows less. So does the script of the clients' tester, a model, who
showed that an owner collects about one commitment an epoch through its own label.

That left a guess, which fits about once in as many tries as the log has versions. A token gets 76 tries in its first hour at each server, and a new token or a restart gives it more.

**The second fix binds the proof to its label.** A request may add a ticket, which is a digest of the VRF proof of the label's version 0. Only the log's key makes that proof, and only answers about that label have it.
With the scope `tickets`, a request without one is refused before the label is read. The ticket is taken from a proof that the phone has verified, so no altered reply can spoil it.

The report proposed hashing the proof into the commitment. A server of 0.6.0 would call that `forbidden`, and the first server could not tell it from a bare commitment. Search keys would not do, since a proof of absence shows those too.

**Why it takes a scope.** A phone of 0.6.0 has kept only its contact's leaves, and a proof of absence shows a whole leaf. So its honest request and a lucky guess are the same bytes, and no server can answer one and refuse the other.
Refusing both would let a log hide a forgery from that phone by taking the label off its list. Only the account service knows which app gets a token.

**Tests.** `TestABareCommitmentDoesNotConfirmAnUnlistedLabel` was an expected failure. Its token now has the scope, and it tries no ticket, a wrong one and the right one.
`TestAPhoneShowsItsTicketExceptToServersThatCannotReadIt` failed at first for a label that was disowned after its move, since an owner kept no ticket.
We took one from the owner's search, and a tester, a model, showed that closing a log makes no search. So a tombstone's opening now gives a ticket too, and an owner always has that. At first [any greatest version's did](a-ticket-lapsed-at-a-key-change.md).

**What is left.** A token without that scope still confirms a label by a right guess: `TestABareCommitmentConfirmsNothingWithoutTheScopeForTickets` is the expected failure. A former contact has the ticket, and so can still guess at later versions, within the count.

**Cost of tickets.** A contact that has a duty takes 16 more bytes of state, or up to about 115 in an app that cannot follow a recovery. Against servers of 0.6.0, an unlisted contact takes two more rounds.

**Cost,** not measured. Edges pass such searches on with the phone's token. The branch for a split list of doubts was not run.
