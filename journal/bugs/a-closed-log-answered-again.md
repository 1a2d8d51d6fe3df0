# A closed log answered again

The tester of quorums, a model, found this (quorum/13 and quorum/14). A log that a recovery had closed granted leases again when a
sequencer was elected just after its restart, or when a witness lost its disk. Contacts then got a replaced key.

**Cause.** A sequencer kept the closure only in memory, started as "open", and let any majority of open witnesses outvote it.

**Fix.** A sequencer serves nothing until its first poll has ended. Open witnesses outvote a closure for good only if the log could sign with
their help alone. Once most witnesses hold the log closed for good, the leader commits the existing `Halt`, which 0.6.0 can read.

**Argument.** Each change only adds refusals, so none can make the log sign or lease more.

- One witness of several cannot end a log, because the halt takes a majority. A log's only witness can, as it can already stop it.
- One witness cannot stop a log that could otherwise sign, because the test for outvoting it is `Panel.Consents`, the test for signing.
- One witness cannot reopen a log that reserves, and that is closed for good, at a sequencer that has heard so from any witness since it started. That sequencer remembers it. A recovery closed most of the seats. An emptied witness is a new incarnation, so the open
  ones are no quorum of the seats, and a hand-over without a quorum needs a witness of every name, the closed ones included.
- A sequencer that has reached no closed witness since it started takes its log for open, unless that has halted. Otherwise lookups would stop whenever witnesses were down.
- A log that does not reserve has no seats. If its sequencers never saw most witnesses closed, one that missed the recovery and one that was
  emptied still outvote the third. From where the sequencers stand, that cannot be told from one liar.

**What failed.** The halt was first proposed from the leader's loop, which never got to it while it waited for a reservation. The first
rule let only seated witnesses outvote a closure for good. A log that does not reserve has none, so one liar stopped it. The second applied the
present rule to closures that can be cancelled too. Two tests then failed: after a blackout, a witness that had missed a cancellation and died kept the log from being vouched for.

A reviewer, a model, then showed two faults in the third rule. A sequencer forgot a closure for good when the one closed witness that it could reach was emptied. And a witness that had missed
a cancellation revoked every lease as soon as another fell silent. A sequencer now remembers both a closure for good and the outvoting of a closure. [A later fix](a-restarted-sequencer-forgot-a-closure.md) stores them.

**Cost.** A sequencer that leads at once after a restart may serve nothing for two seconds if a witness is dark.

**Tests.** Four in `simtest/dead_log_test.go` fail without the fix. `TestOneWitnessNeitherEndsNorReopensALog` and `TestASequencerRemembersWhatWitnessesSaidOfAClosure` have the rule as tables.
