# A version without its value is withheld, not erased

## The problem

A proof covers a version's commitment, and not its bytes. So a proxy could blank a foreign version that had since been replaced, and the owner's phone reported it with `Erased` set, as a fact.
The phone never asked again, so the value stayed hidden after the proxy had gone. `bugs/a-false-erasure-blinded-an-owner.md` concluded that no rule could help, because a sparing erasure left no mark.

That argument shows only that the phone cannot *reject* the claim. It need not believe it either.

## The options

| Option | Verdict |
| --- | --- |
| Fail `Monitor` until the value or a mark comes | An erasure takes the logs in turn, so an honest log shows this state for a while. After a sparing erasure of 0.6.1 it shows it for ever. |
| Hold the change back until then | A proxy could hide the version altogether. |
| Ask again in the same call | It meets the same proxy, and would put the changes out of order in the common case. |
| **Report `Withheld` at once, and ask again in each later call** | Chosen. |

## How it works

An account keeps the latest mark that it has verified, and the commitments of its withheld versions. When a round commits, `SettleErasures` turns each withheld version before that mark into an erased one,
in the notices that the app has yet to acknowledge too. So after an honest erasure, one `Monitor` reports what it always did.
At its end, `Monitor` searches for each version that was withheld when it began. A value that comes is reported as a new change.

## Argument

- **`Erased` rests on signed bytes.** It is set for a version that opens as a mark, or that such a version follows, in the same log or a later one. An earlier mark counts for nothing, nor does one in a log that a recovery has dropped.
- **The owner is told no less than before.** The same versions are reported in the same call. Only the flag differs, and no rule about copies, tombstones or updates reads it.
- **A revealed value is the version's own.** The search is verified like any other, and its commitment must equal the one that the owner's proof used.
- **The retry accuses nobody.** A refusal, a failed proof or another commitment leaves the version withheld. Nothing was signed that says otherwise, and the app already knows.
- **An acknowledgement loses nothing.** A revealed value has a new serial, so a report from before it cannot acknowledge it. A notice that turns from withheld to erased keeps its serial, and the mark is a change of its own.

What is left: a proxy that stays can withhold for ever, a log that retires first takes the value with it, and a proxy can still blank any version that a true mark follows. Also, a withheld value before a tombstone
cannot be compared with its copy. The owner is then told of both as changes, and gets no alarm.

## Costs

- A phone with nothing withheld makes no further request. An account that has met a mark stores 33 more bytes or so, and a notice one more.
- A label with withheld versions costs one round trip for each log in each `Monitor`. Only its latest 64 are asked for again, so a thief who writes thousands of versions cannot grow the state.
- The versions that `--sparing-later` of 0.6.1 destroyed have no mark, and stay withheld.
- The state's format is 11. It only adds fields at the ends of two records, so earlier states open as they are. A change that an earlier release stored as erased stays so.

## Tests

`TestAReplacedVersionThatIsShownAsErasedIsReportedWithItsValue` was the expected failure. It now requires `Withheld`, and then the value, across a restart, a refusal and a move.
`TestAVersionThatIsShownAsErasedHidesNoChangeInAnySmallHistory` used to allow "erased", and now requires the value from the next call in each of its 144 stories.
The search for dishonest logs counts a withheld version as it counted an erased one.
Its fresh seeds 74000000 to 74005999 pass. They do not alter a reply's bytes, so they test only that honest and dishonest erasures are judged as before.
