# Names that did not resolve passed for stopped nodes

**Found by** the core's tester, a model. It is K15 again.

**How it showed.** A colleague with an outdated folder was off the private network, so the nodes' names did not resolve. The commands went on as if every node were stopped. So they did behind a `blackhole` or `prohibit` route.

**Cause.** The roll call listed the errors that mean "out of reach", and took every other one for "stopped".

**Fix.** Only a refused connection means that a node is stopped. We looked for the same mistake, and found it twice:

- `rotate authority switch` and `drop` passed over a node that was out of reach, which was then two steps behind. They now wait, or take `--nodes-down`.
- `notice trust` made a revision while no node answered. A closed tunnel refuses connections too, so it now follows the rule of `init`. A trial's folder is exempt, since its nodes run from the bundles that the command reads.

The tools' tester, a model, then showed that one answer from a mover which a later revision had removed was enough for a new revision. That now takes most sequencers, witnesses or replicas of some log, as `TestAStrayNodeDoesNotSpeakForAStoppedCluster` requires.

`--nodes-down` is the way on in each case, so no disaster is blocked.

**What we did not do.** `edge init` and `kubernetes` still pass over silent nodes. They change nothing in the cluster, and the chart's manual runs them where no name resolves.
A firewall that answers with a reset looks like a stopped node. If it hides every node, no revision is made, and the other guarded commands fail for want of the nodes.

**Tests.** `TestOnlyItsMachineCanSayThatANodeIsStopped`, `TestAStepOfARotationWaitsForANodeThatIsOutOfReach` and `TestNoRecoveryKeysChangeWhileNoNodeAnswers` fail without the fix.
Two older tests stood in for stopped nodes with listeners that hang up, and now give the flag in their set-up.

**Cost.** After a disaster that also takes the names away, as the loss of pods does, a command needs the flag until most sequencers or witnesses of some log answer.
