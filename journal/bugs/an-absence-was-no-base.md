# An absence was no base

**Found** by a tester of [the fix for first updates](a-first-update-stored-no-base.md), a model. A phone saw that its label was absent, and its sign-up failed offline. Another device saved keys, and the phone's repeat was saved over them with no conflict.

**Cause.** A device stored nothing of an absent label, so the call had no base, and its repeat followed whatever it found.
We first left that, arguing that such a value holds no key from the directory. But it destroys the other device's keys all the same.

**Fix.** The device notes each label that it sees absent, or disowns, in a Bloom filter. A first `Update` of a label in the filter has the absence for its base, unless a contact has a version.
The state's format is now 10, which only adds those records.

**Argument.** The filter never loses a label, and is saved before the lookup returns. A base only adds conflicts, and only to a repeat. So a false positive costs one conflict, when a device repeats a blind write over a version that it has never seen.
A repeat that still finds the label absent is saved, in whichever log, so a move or a recovery costs a sign-up nothing.

**Rejected.** A record for each absent label would grow without bound on an edge server, and would store the address book.
A conflict for every repeat with no base needs no storage, but breaks programs that retry a new device's refused update, as 0.6.0's manual allows.

**Tests.** All nine stories of `TestAnAbsenceIsTheBaseOfAFirstUpdatesRepeat` failed before. `TestASignUpThatARecoveryInterruptedMeetsNoConflict` is a control.

**Cost.** At most 2 KiB of state, one hash for each absence, and a write of 64 bytes for each new one. An absence that an earlier release saw is not noted. An app with no recovery keys meets one conflict if it repeats a first update after `Disown`.

**A tester, a model, found two gaps.** An absence that was seen between the first call and its repeat went into the stored note, but not into the repeat itself. And `LookupVersion` noted nothing.
`TestAnAbsenceThatIsSeenBetweenTwoCallsIsTheRepeatsBase` and `TestARepeatOfAnEditOfAPastVersionRevivesNoKey` failed before. A repeat after `LookupVersion` alone now meets one conflict even if nobody has written.
The update model has no lookups by a device, so only these stories test such bases.

Three further testers found that [a move hid a revocation](a-move-hid-a-revocation-from-a-first-update.md) from such a repeat.
