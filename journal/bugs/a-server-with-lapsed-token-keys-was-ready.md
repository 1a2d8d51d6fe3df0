# A server whose token keys had lapsed was ready

**Found** in an earlier round, and kept as a known issue.

**How it showed.** It refused every phone, and its balancer went on sending them.

**Cause.** Readiness ignored the keys, since failing it would empty the pool when the provider is down, and shut the operator out too.

**Fix.** While it lacks the keys, a server that phones call asks one other such server each second. It is not ready for as long as that one is ready and has them. Otherwise it asks the next. A peer of 0.7.0 refuses the call, which leaves things as they were.

**Test:** `TestAServerWhoseTokenKeysHaveLapsedIsNotReadyBesideOneThatHasThem`.

**Cost.** No call while the keys are fresh. If only one server of many has them, all the others leave the pool as they find it, and it gets all the phones. They would have been refused elsewhere.
