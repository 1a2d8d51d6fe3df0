# An unused log could not go while the log before it could not save

**Found by** the guards' tester, a model. It was a fault of [our own fix](a-log-was-removed-under-a-move.md).

**How it showed.** With the old log's witness stalled, `init` could not remove an unused successor. Its record was saved all the same when the log resumed, and `migrate start` was then refused, although its dry run passed.

**Cause.** The claim that keeps a removal and a move apart had one keeper, and `init` wrote to it without asking whether it could save.

**Fix.** Both logs keep claims. A move needs its record in both, and a removal in each that can save, of which there must be one. `init` writes only to a log that it has just seen make a head. The dry run reads the claims.
The move's claim now follows its last check, so a start that is refused leaves none.

**Argument.** A record has one version. If a removal has its record in either log, the move cannot have both, so at most one goes on. Both write the successor's record first.
A move that fails between its two writes bars a removal only while the successor runs.

**A start that dies after its claim** still leaves a log that must stay. A tester gave that as a lead, and we keep it. Nothing tells a dead command from a paused one, whose next write names the log to phones.
To withdraw a claim safely, that write would have to be conditional on it, which replicas of 0.6.0 cannot check. The claim is therefore the point of no return, one head earlier than in 0.6.0. The refusal says to repeat the start.

**Tests.** `TestAnUnusedLogCanGoWhileTheOneBeforeItCannotSave` fails without the fix. `TestAStartThatDiedAfterItsClaimIsFinishedByRepeatingIt` runs that way on. The tester's script and upgrade/04 pass.

**Cost.** A first `migrate start` waits for one more head. A removal first watches each log for a head, for ten seconds if none comes. If neither log can save, the new log goes after both.
