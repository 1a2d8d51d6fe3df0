# A closed log answered again

The tester of quorums, a model, found this (quorum/13 and quorum/14). A log that a recovery had closed granted leases again when a
sequencer was elected just after its restart, or when a witness lost its disk. Contacts then got a replaced key.

**Cause.** A sequencer kept the closure only in memory, started as "open", and let any majority of open witnesses outvote it.

**Fix.** A sequencer serves nothing until its first poll has ended. Only seated witnesses outvote a closure for good. Once most
witnesses hold one, the leader commits the existing `Halt`. Each change only adds refusals. Most witnesses could already stop a log,
and one alone cannot halt it.

**What failed.** The halt was first proposed from the leader's loop, which never got to it, apparently because it was waiting for a
reservation. The watcher now proposes it.

**Cost.** A sequencer that leads at once after a restart may serve nothing for two seconds if a witness is dark. A witness that falsely
says "closed for good" stops a log that lacks a majority of other seated witnesses, or that does not reserve, until it is emptied.

**Tests.** `simtest/dead_log_test.go`. Only `TestEmptiedWitnessesDoNotReopenALogThatIsClosedForGood` was seen to fail, on the first
attempt. The cases and fresh seeds were not run, and nobody has reviewed this.
