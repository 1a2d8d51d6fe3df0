# A phone stored commitments that no proof covered

**Found** by a tester, a model: phone/09 and phone/10. One flipped bit in a page of a descent, or in an answer to `LookupVersion`, was accepted, and every later `Monitor` failed.

**Cause.** The keyring knew only that a commitment had been sent. A page sends some for versions that it looks up only where they are absent. A search for a version that was never the greatest sends lesser steps that it never looks up.

**Fix.** An owner keeps no commitment past its greatest version, also on loading. A watch notes which of its commitments are unbound. `LookupVersion` and monitoring search for each of those, and keep the proven one. A watch from 0.6.0 counts as unbound each one that could be.

**Argument.** A later page sends and proves again any commitment that it needs, and an opened value gives its own. A watch's own version is always bound, and two bound commitments that differ are still an alarm. An unbound one was never the log's word, so replacing it forgets nothing.

**An erased step.** If the log refuses the step, the watch goes on with what it was sent. If that was altered too and the step is erased, the first fix left monitoring failing for good, and the log could never be closed.
No request gives a contact an erased version's commitment, and we did not add one, since it would be another way to collect commitments. So that duty cannot be done, and it now ends in `CaveatUnread`, which names the label and the version.
That takes both the refusal `erased` in the same pass, and a proof that has failed three times. Only the watched versions that need that step are given up.

A dishonest log can use this to turn a lasting unproven alarm into one stored caveat. It can do so only for a watch with an unproven step, which is one from `LookupVersion` or from 0.6.0, and the app is still told.
`TestAnAlteredStepThatIsThenErasedStopsNoMonitoring` was the expected failure. It asked for no change at all, which would have let an unsigned refusal end a duty in silence, and it now requires the caveat. `TestOnlyAnErasureEndsAWatchWhoseProofsFail` guards the other side.

**Test:** `kt/unbound_test.go` alters every commitment in every page and search of 80 small histories. `client/unbound_test.go` has a lookup, and a state that 0.6.0 spoiled. All that compile against 0.6.0 fail on it.

**Cost.** One more round trip for such a lookup, and once for a pending watch from 0.6.0 on a label with six versions or more.
