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

**What is left.** A collected commitment fits a chosen label and version about once in as many tries as the log has versions. A token gets 76 tries
in its first hour at each server, where its rate allowed 3.6 million. A proof that binds the label would close that, but phones must send it first. It was not built.

**Cost,** not measured. Edges pass such searches on with the phone's token. The branch for a split list of doubts was not run.
