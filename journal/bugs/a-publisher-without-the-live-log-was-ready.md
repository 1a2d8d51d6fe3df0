# A publisher that lacked the live log was ready

Found by the tester of a production life, a model, as life/06.

**Cause.** The survey learned each log's successor, and readiness never asked whether the folder had that log.

**Fix.** It is unready from the moment that a log names a successor which its folder lacks.

**Test.** `TestAPublisherWhoseFolderLacksTheSuccessorIsNotReady`, which fails without the fix in a move and after the seal. The case passes.

**Cost.** Early in a move such a publisher could still save most rows, and now gets none from its balancer.
