# `vouch` ignored the evidence at hand

Two testers, both models, showed that `vouch` restarted a log although the same folder recorded a later head (admitted/08, W10), a published notice
had ended it (admitted/10, K40), or its successor recorded its seal (leads/08). Contacts then got revoked keys.

**Cause.** The command asked only whether a later log in its own layout had a notice.

**Fix.** The operator's folder keeps the largest verified head of each log in `seen/`. `CheckNoLaterHead` compares that, the pins and every reachable record of erasures with
the log's nodes. It allows for an epoch that the cells hold, since a reseeded log signs that head again. `CheckNotEnded` reads the later logs' records and the published notice.
`vouch` and `up` use both, `reseed` the first, and `status` reports an ended log in place of advising a vouch.

**A wrong guess.** We expected a successor that awaits a vouch itself to show its records. Its replicas serve nothing then. Its sequencers can still say that it has accounts, so a log that
remembers no move must now wait for that successor to start. We also tested for `api.Unavailable`, which every plain error matches, and `up` then waited five minutes in place of refusing.

**What is left.** A folder that has seen no later head can still vouch falsely. That includes a log restored to the middle of its move, while its successor is down too.

**Cost.** Five commands end with one more call to each log's sequencers, of at most a second. `status` and `vouch` wait up to five seconds for a silent archive.

**Tests.** The three in `cli/vouch_test.go`. The three cases pass. The case quorum/02 needs a false vouch, so its copy now deletes `seen/` first.
