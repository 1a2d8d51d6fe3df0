# A label that a repeated erasure spares keeps its erased value

A lead, found by reading. It breaks no promise, but the command did not say what the choice cost.

**The case.** A recovery lacked an erasure, and so copied a value. The owner then saved a later one. Repeating the erasure would destroy both, so `erase` refuses and names the label.
If the operator spares it, the copy stays readable as an earlier version.

**Why no promise is broken.** The promise is that a recovery serves no erased value unannounced.

- A fill lacks an erasure that exited with 0 only after the waiver `--without-witnesses`, or if release 0.5.0 made it and nobody shared its record.
- Once that erasure turns up, `keyferry erasures` exits with 3 and names it, and no move starts. Erasing its other labels does not end that.
- Only two steps do. `--including-later` destroys every value, and the owner can then save again. `--withdraw` gives the erasure up, and the listing says so for good.

So the value stays readable in peace only under an erasure that the operator has withdrawn.

**What changed.** The refusal advised the withdrawal without saying that the erased value would stay, which only the manual said. It now says so.

Destroying only the earlier versions would serve both wishes. It is not built: a sealed log's records of erasures name whole labels, and so do the records that a later recovery applies.

`TestALateErasureOfALabelThatIsSparedCountsAsLackingUntilItIsWithdrawn` runs the commands.
