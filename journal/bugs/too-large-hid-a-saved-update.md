# A refusal as too large hid a saved update

Class 1. **Found** by a tester, a model: suspects/12.

**How it showed.** A balancer sent an update twice, and its second try had too many headers. The phone was told `too-large`,
and its repeat said that another device had saved first.

**Cause.** The client took `too-large` to hold for every copy of a request, and so dropped the nonce.

**Fix.** A server's `too-large` leaves the outcome unknown. The client checks a value's size itself, so that mistake still gets a plain refusal.

**A wrong guess.** We first exempted nothing. But a full log sends `too-large` only once no copy can be saved, and
`TestAFullLogRefusesValuesAndCanStillBeMoved` requires that refusal to be plain. It now has the reason `full`, which goes by the words
that 0.7.0's servers already send.

**Test.** `TestAnUpdateThatIsRefusedAsTooLargeMayHaveBeenSaved`, which failed on 0.7.0, and a balancer in the search for dishonest logs.
`TestARefusalThatEveryCopyWouldGetIsNoUnknownOutcome` now uses a full log's refusal. The case and its control pass.
