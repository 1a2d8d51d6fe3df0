# A large `Sync` gave up half way

Case connectors/12, class 3. Found by the connectors tester, a model.

**How it showed.** On a slow link, an idle log refused up to half of 500 large values as overloaded.

**Cause.** A server answers 8 MiB of a batch and defers the rest. The client asked again within the first request's allowance of time, which
the first answer had used up.

**Fix.** A round that has settled some label renews the allowance. Other answers do not, since a log could answer the seal and defer the
rest for ever.

**Test.** `TestASyncGoesOnWhileEachAnswerBringsSomeLabels`.

**Cost.** A sync against an overloaded log that still answers a few labels each time now lasts until it is done, or its context ends.
