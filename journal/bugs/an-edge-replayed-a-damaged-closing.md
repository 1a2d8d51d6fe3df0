# An edge replayed a damaged closing for 30 s

K32, class 3. It is what [an earlier fix](an-edge-kept-one-holders-closing-for-good.md) left, as its author, a model, noted.

**How it showed.** Two servers passed on one holder's damaged closing of the `successor` record. The edge took that for agreement, and gave it to every returning phone for up to 30 s past the fault. The phones rejected it.

**Cause.** The edge did not verify a closing, since a page leaves out the keys that its owner has. But one search for the record gives those keys, and the request gives the rest of the owner's state.

**Fix.** `kt.Onlooker` runs the phone's own check for an owner that it makes from the request. The edge keeps only a closing that passes, so the agreement is gone.
The request does not say whether the record was in its starting entry, so the onlooker tries both. Nothing that a phone checks has changed.

**Tests.** `TestADamagedClosingIsNotKeptThoughAllServersGiveIt` fails without the fix. It replaces the test that required the 30 s of replays.
`TestAnOnlookerAcceptsEveryOwnersClosingAndNoDamagedOne` flips bits in the pages of owners who stopped at each entry.

**Cost, and what is left.** One search for each sealed log, and at most 50 verifications a second. The edge lacks a closing auditor's key, so it may keep a page with a damaged signature of that auditor. Our first form kept it for good, as a tester, a model, noticed. It now expires after 30 s, and `TestAnAuditorsSignatureIsKeptOnlyForALease` fails without that. A phone then closes that record without the auditor's word.
A record of over two versions may have closings that the edge cannot verify, and servers then answer those.

## A closing that showed the record as erased

**Found** in the fourth part by the clients' tester, a model. After one such reply, an edge gave it to every phone of that window until its restart, and none could close the log.

**Cause.** No signature covers an erasure, so the page is a sound proof. Phones reject it afterwards, in a check that the onlooker lacked. The expiry covered only requests for an auditor's signature, which phones never make for this record.

**Fix.** The onlooker rejects an erased value, and every kept closing expires after 30 s. That costs one request for each closing in that time.

**Tests.** `TestAnOnlookerRejectsAClosingThatShowsAValueAsErased` and `TestAVerifiedClosingIsAskedForAgainAfterALease` each fail without their half.
