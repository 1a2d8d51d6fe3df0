# A panic in an app's callback killed the process

**Found** by the clients' tester, a model. A server's `Tokens` panicked once, and the process exited, where with 0.7.0 net/http had failed one request.

**Cause.** The fix for callbacks that block moved `Tokens` and `Archive` to tasks of their own, where the app cannot recover.
`Transport`, `Progress` and `Locate` ran on such tasks already, and so did any callback of a log that is checked beside a slow one.

**Fix.** `clock.Contain` turns the panic into the callback's error, with its stack. A `runtime.Goexit` in `Tokens`, which gave an empty token, fails too.
`MonitorWithin` returns a panic of `Progress` once it has done its work. One beside a slow log is raised again on the caller's task.

**Not chosen:** raising every panic again in the waiting caller. That caller is often a task of the client's too, such as the poll for a notice, or has left.

**Tests.** `TestACallbackThatPanicsFailsOnlyItsCall`, which crashed without the fix, and `TestAPanicBesideASlowStepReachesTheCaller`.

**Cost.** One deferred call for each request. A panic in the archive of a background poll is as silent as any other failure there.
