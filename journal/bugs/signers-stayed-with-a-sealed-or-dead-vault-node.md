# Signers stayed with a sealed or dead Vault node

Found by two testers, both models, as signers/01 and public/05.

**How it showed.** Vault failed over in a second, and the log signed nothing for minutes.

**Cause.** The signer's HTTP client had Go's defaults. It kept a connection to a server that refused every call, and it tried a name's second address only once the kernel gave up on the first.

**Fix.** Any refusal closes the idle connections, and the signer dials as the nodes do.

**Test.** `TestASignerLeavesAServerThatRefuses` and `TestASignerDialsAsTheNodesDo`, which both fail without the fix. The second shows only which dialler is used; that package's own tests cover dead addresses. Both cases and their controls pass, against the stand-in and not a real Vault: the log signed again after 2 s and 12 s.

**Cost.** A handshake for each refused call, of which a sequencer makes at most four a second.

**What the first fix missed.** Its tester, a model, sealed the node at the name's first address. That node still takes connections, so each new one went back to it. Every failed call now makes the next connection begin at the next address.
`TestASignerLeavesASealedFirstAddress` fails without that.
