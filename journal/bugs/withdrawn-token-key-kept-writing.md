# A withdrawn token key went on writing

**Class 1.** Case `argued/06` (N10). The manual admitted it, and the tester of argued bugs, a model, showed it.

**How it showed.** The account service withdrew its only key and served `{"keys":[]}`. Tokens that the key signed afterwards still saved values, across restarts.

**Cause.** An empty set counted as a failed fetch, so that a provider's bad moment could not lock everyone out. And the last good set had no greatest age, so a node that could not
reach the provider trusted it for ever.

**Fix.** Any JSON object with an array of `keys` is believed, even if none of them can sign: a provider that keeps only its encryption key has withdrawn its signing key just as surely.
A set that was fetched over a day ago by the wall clock authorises no update. The refusal is `unavailable`, so a phone tries a node that has fresher keys. Lookups and monitoring go on,
and so do the operator's own tokens, whose key is not the provider's. The alert for stale keys comes after half an hour, which leaves the operator nearly the whole day.

`{"keys": null}` is still a failure. It is not a key set by RFC 7517, and the day's limit covers it.

**Tests.** `TestAProviderCanWithdrawItsOnlyKey`, `TestKeysThatAreADayOldAuthoriseNoUpdate` and `TestAnUnwritablePassOnlyReads`. `TestLastGoodKeysOutlastOutagesAndRestarts` listed the two
empty sets among its outages, which was the bug itself, and has two malformed ones in their place.

**Cost.** A provider that serves an empty set by mistake locks phones out until the next fetch, within ten seconds of its repair. After a day's outage, updates stop, and they resume within five
minutes of its end. While keys are stale, an owner's new token is verified twice.
