# A token's claim names ignored case

**Class 1.** Case `connectors/02`, found by the connectors tester, a model.

**How it showed.** A properly signed owner token with a further claim `Label` updated the account which that claim named. `Scope`, `Aud`, `Exp` and `Lookup_Labels` worked likewise.
It takes an issuer that lets its users add claims, and reserves only the exact names.

**Cause.** The claims were decoded into a struct by `encoding/json`, which matches names without regard to case and lets the last match win.

**Fix.** They are decoded into a map, and nine exact names are taken from it.

**Test.** `TestOnlyAClaimsExactNameCounts`.

**Cost.** A second pass over the claims, once for each new token, beside a signature check. Not measured. An issuer that wrote only `Scope` or `Label` must write them as the manual does.

**A wrong guess.** Dropping every member whose name has a capital looked like enough. But Go also folds `ſ` to `s` and the Kelvin sign to `k`, so the test has both.
