# A rotation outran its nodes

Two testers, both models, showed that all three steps of `rotate authority` ran while no node had the first, which stopped the log (admitted/09, W9), and that no step reached a balancer (apps/18).

**Cause.** The command objected only to nodes that were ahead. The manual lacked the balancer's step.

**Fix.** `switch` and `drop` wait five seconds for every node that answers to have the folder's revision, and then refuse. The manual has the step. The token key's steps are not held back,
since skipping one refuses only the operator's own tokens until the files arrive, and dropping a leaked key should not wait.

**Test.** `TestAStepOfARotationWaitsForTheOneBefore`. admitted/09 passes.

**Cost.** `switch` and `drop` may wait for five seconds.
