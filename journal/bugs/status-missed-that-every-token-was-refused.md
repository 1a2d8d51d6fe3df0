# `status` missed that every token was refused

**Found** in an earlier round, and kept as a known issue.

**How it showed.** After the account service changed its key or issuer, no phone was served, and nothing showed it.

**Cause.** The probes use the operator's own tokens, and no count of refused tokens reached `status`.

**Fix.** Servers report that count. It is a trouble from five a second, if that is nine tenths of all requests. `KeyferryTokensRefused` applies the same share to the metrics, which edges have too.

**Test:** `TestStatusSaysThatEveryTokenIsRefused`, and a case in `deploy/alerts_test.yml`.

**Cost.** A flood of bad tokens from a stranger looks the same, and the message says so. `status` does not see what an edge refuses by itself, so only the alert shows that.
