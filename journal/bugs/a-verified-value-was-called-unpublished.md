# A verified value was called unpublished

**Found** by two testers, both models: phone/03 and publish/05. A phone expected the value that it had, saw it current, and raised `LieUnpublished` once another device had changed it.

**Cause.** An unchanged value met its expectation only if it was current at the deadline. Nor did a version that only an update had seen, if its log then ended.

**Fix.** An expectation stores the time of its call. It ends when the owner's search shows its value at a later head, unless an earlier expectation of another value is awaited. A version that an update has proven ends it too, with no excuse.

**Argument.** A phone may expect today's value in order to revoke a key that is still queued. If it expected that key, both expectations stay, and a dropped revocation is still an alarm. If it did not, that key is reported as a change when it lands.

**K55 cannot be mended in the client.** A service that skips a value for another device's leaves the same log as one that drops a revocation. And once a log is gone unread, nothing shows whether the value was ever there. In both, silence would hide a dropped revocation, so the alarm stays. `TestAValueThatTheServiceSkipsForAnotherIsNoAlarm` is the expected failure.

**Test:** five new stories in `TestExpectations`, two of which fail on 0.6.0.

**Cost.** Eight bytes for each expectation.

A review showed that the first fix lost the alarm while one of the device's own values could yet land. `TestAnExpectationOutlastsAValueThatMayYetLand` covers that.
