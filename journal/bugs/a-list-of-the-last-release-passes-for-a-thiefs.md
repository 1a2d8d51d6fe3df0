# After a theft, a list of 0.4.0 passes for the thief's

proofs/04, class 2, found by the tester of proofs, a model. **Open. Any rule that mends it gives a thief the phones' tokens again.**

**How it shows.** A directory recovers with `--stolen` under 0.4.0, and its log later changes its address. An app gets this release's client, but keeps a `public.json` from before that change. It asks only the notice's dead URL, until the operator has run this
release's `init` and published the list. Nothing is lost, and it then goes on by itself.

**Cause.** After a notice of a theft, [a list needs the recovered log's endorsement](old-apps-trusted-a-dropped-authority.md#the-key-that-signs-the-list-could-not-be-replaced), and 0.4.0 makes none.

**Why no fix is possible.** Take two histories with the same app, notice and stored state. In the first, the operator signs a list that names the address X. In the second, the operator's list names Y and is endorsed, but the thief answers for the archive with the
first history's bytes, since he has their key. He runs X with a certificate from the stolen authority, and relays each request to Y. The phone sees the same bytes in both, from the archive and from X, and silence at the notice's URL. To answer in the
first it must send a token to X, and so it does in the second. No server can help, since they all run 0.4.0 in the first.

So the difference has to come by a way that the thief does not hold: the app or the recovered log's key. Both work today. `TestAnAppThatShipsTheAddressNeedsNoListAfterATheft` shows that a current `public.json` is enough, even one of 0.4.0, and `init` supplies the other.

**What we went through, on paper.**

| Rule | Why it lost |
| --- | --- |
| Keep the list that 0.4.0 stored, until an endorsed one comes | It may be the thief's, and he can withhold the other. It also leaves new installations stranded. |
| Use an unendorsed list only while the notice's URLs are silent | They are in the second history too, and in any outage. |
| Try X with no token, and trust it if the log's signature comes back | A relay has that signature. |
| Ask for endorsements only if the app's `public.json` is of 0.5.0 | An app that kept its file would have no defence against any later theft. |
| Ask for them only after a notice that says so | Earlier apps refuse a notice in a new format, and the first build of 0.5.0 says nothing in its own. |

Each trades an outage that the operator can end for a leak that he cannot.

**Test.** `TestAListOfTheLastReleaseIsFollowedAfterATheft` is expected to fail. It passes if the notice tells of no theft.
