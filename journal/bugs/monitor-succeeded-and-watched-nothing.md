# Monitor succeeded and watched nothing

## The problem

Release 0.5.0 listed this as a fault that takes a dishonest log (seed 7181033 of the search). It takes none.

1. An owner sleeps through two moves, and the first log has not retired.
2. In its first `Monitor` the account service gives no token, so the label is set aside in log 0.
3. The label has no track in log 1 yet. `Close` asked only whether some label had a track, so it closed log 1.
4. The next call takes the label to log 1. Monitoring skips closed logs, so it never goes further.

Every later `Monitor` succeeded with no owned label, and `Attest` told the registrar that log 1 was finished.

The deeper cause is that success meant "no step failed". Nothing compared the result with what the device owns.

## What changed

| Change | What it does alone |
| --- | --- |
| A log stays open until every owned label has been through it (`awaited`). | Keeps new phones out of the trap, and keeps them from attesting a log that they have not checked. |
| A log that is not retired is open whenever a user's label has a track in it (`reopenFor`). `SetAccount` and `Load` keep that invariant. | Mends phones that are stuck, as their state opens, so before any `Attest`. |
| `Monitor` fails unless each label that it began with has a value from the log where that label now lives (`Unanswered`). | Turns any other way of skipping a label into a refusal. |
| If that check or a closing fails, the call checks the logs again, for as long as each check learns of a seal, a record or a moved label. | Turns those refusals into answers. |
| `Attest` is refused while an owned label lives in a sealed log. | An app that repeats it "until it succeeds" no longer stops with logs still to attest. |

The check of the result found a second instance. A label that is absent from a sealed log waits for the record of the
final head. If that record came while `Monitor` waited for it, the call closed the log and succeeded without asking the
successor, and so missed a thief's sign-up there until its next call.

The repeat also ends the refusal of a `Monitor` that spans the seal. That needed a lookup beside the call, which learned
of the seal after the call had checked that log. A first test, with no such lookup, passed on 0.5.0.

## Options

- **Wait only for labels in an earlier *sealed* log.** A log that runs on after its successor's seal could then still
  send a label into a closed log. Waiting for every label is simpler.
- **Refuse the call while a log awaits a label.** That hid the `LabelError` that names the cause, and it would skip
  `CaveatOrder`. The log now stays open with no error of its own: the label either has an answer or fails the call.
- **Reopen the log in `Monitor`.** An `Attest` before it would still make the false statement.

## Why it is safe

Each change only adds checks. Reopening loses nothing: closing had dropped the contacts' duties once they were done, and
the label's own track starts from the first entry. The repeats end, since each needs the device to get further along a
finite chain. A statement that a stuck phone has already sent cannot be taken back. If that log has retired, the phone
now reports its history as unverified.

The search for dishonest logs has a new rule: an owner's `Monitor` that succeeds has an answer for its label.
The tests in `client/stranded_test.go` all fail on 0.5.0.
