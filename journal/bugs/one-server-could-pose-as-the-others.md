# One stolen server could pose as its log's others

**Class 1.** N37, which the manual admitted. We did not mount the attack.

**Cause.** All of a log's servers had one secret for TLS session tickets, so that a phone could resume with any of them. Resuming skips the certificate. So the thief of one could open a ticket
that another had issued, and collect a phone's tokens under that other's name.

**Fix.** The secret is derived from the host names that phones call: those of the log's `urls`, or else the server's own. Servers share one only if each could show a certificate for those names
anyway. Nothing is lost, because the client keeps a ticket for each address, and never took one to a server of another name. We had shared the secret for balancers, and not seen that only they need it.

**Test.** `TestNoServerCanResumeASessionMadeUnderAnothersName`. The earlier test, that all of a log's servers share a secret, now puts them behind one URL.

**Cost.** The first `init` changes every secret, so each phone makes one full handshake.
