# A test of a flood wanted every handshake to succeed

**A flaky test,** met by the lead, a model, in `make test` on two cores that other work shared.

**How it showed.** `TestAPipelineThatDoesNotReadIsClosedForTheOthersSake` panicked on "connection reset by peer" while it opened one more pipeline. With 14 copies on two cores it did so in 6 runs of 72.

**Cause.** The test floods a server of one core, and keeps dialling meanwhile. A handshake that would wait over 300 ms is refused by closing its connection, as the server should do under overload. A print at that refusal matched the six failures one for one.

**Wrong guess.** The test often misses the excess that it waits for, and dials on after the first eviction. We took the reset for the limit on connections, and stopped the loop at an eviction. It failed again, in 1 run of 60.

**Fix.** The flood dials again after a refused handshake, within the usual deadline. A reviewer found that our first form had none. What the test asserts is unchanged: a connection must be closed, a search must then succeed, and the unsent replies must be within their bound.

**Review** of 1ef76ace, by a model that did not write it: as strict. The three assertions are unchanged, and a server that refuses every handshake now fails it after a minute. With the eviction of stalled connections taken out, it fails with "no connection was closed".
