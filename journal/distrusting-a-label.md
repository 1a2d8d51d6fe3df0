# Distrusting a label

## The problem

[A mark](one-rule-for-a-revived-key.md) flags a label until its caveat is acknowledged, which every app does as a matter of
routine. After that, 0.7.0 flagged only the exact bytes of the recovery's copy. [Two cases](bugs/a-phone-distrusted-bytes-and-not-the-label.md)
showed that this covers neither an edit, nor an absence, nor a copy that the device first meets as version 1.

## The rule

Each `CaveatReverted` that a mark or the directory's list raises also stores a `Distrust` of the label, in the same hold of the
lock. It has the label's *sound* digests: the last value that the device verified, and those that it has sent or expected since.
Every call flags every other value, and the absence. The distrust ends in two ways only:

1. The label is seen to have a sound value, which the directory does not list as replaced.
2. The app acknowledges the answer inside a `RevertedError`, and no recovery has come since that lookup.

Its record outlasts that end, so that [a revived value stays flagged](bugs/a-revived-key-lost-its-flag-once-the-distrust-ended.md).

## Why it is safe

The mark flags every answer until the caveat is stored, and the distrust is stored with the caveat. So there is no gap.
An update is a compare-and-set, so each value after a sound or checked one was derived from that one, and not from the revived key.
A second recovery could lose that sound or checked value. If the device has seen it, the new mark holds it, and raises a new
caveat. If the user is still checking it, the answer's `Outcome` no longer matches, since it includes the notice's number.
A label that is distrusted already takes no sound value from a later mark, whose last value may be one that was only seen flagged.
It also loses the sound values that it had. We first kept those, and a tester, a model, showed a value that was sound after one recovery, was then
revoked, and came back unflagged after a second. `TestNoValueStaysSoundThroughASecondRecovery` failed before.

## Options

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Keep the mark until an answer is acknowledged, and drop the second record | It removes a state, but each later value would get a caveat, and an owner one at every `Monitor`. A caveat from the directory's list also has no mark. |
| Flag only `Lookup` and `Sync`, as before | An owner would be handed the revived value as its base, and every example would still need its own notes. |
| Tell a checked answer by `Reverted`, as before | `Own`'s answer has that too. `Outcome` already passes through all the wrappers, so it names the check. |
| Distrust a label on a contact that has only met the directory's list | It would undo the promise that the owner's next save ends that flag, and a contact that looks a moment later sees no flag anyway. |

## What the search ran

The search for dishonest logs now requires the flag after the report too, and has a proxy, a balancer and a full disk. It catches each of the nine bugs that
were planted for these fixes within 100 seeds. Seeds 0 to 11,999 passed before the testers' last finds were fixed, and so did the dishonest half of
200,000,000 to 200,005,999. We stopped that run to free the machine. Seeds 210,000,000 to 210,001,499 passed before the last two fixes, which concern a checked
value and an expected one. That is far short of the 100,000 that we wanted.

## The price

A device cannot tell a repair from an edit. So an owner's devices that saw the loss each save once, and the messenger drops the
other devices' keys each time. That ends, since a device's own save ends its distrust.

Release 0.7.0 never deleted a distrusted digest when the owner repaired the label, and kept no last verified value beside it.
Such a record becomes a distrust of the label, because nothing shows whether the later value was a repair. The exception is an
owner that has itself saved over the copy. A loss for which 0.7.0 kept no digest, and whose report is acknowledged, cannot be found again.
