# Walking every interleaving of updates

Tests that we think of, and random traces, had both missed faults in [the update path](one-slot.md): each needed three or four rare things in one order. Once that path was
a pure state machine, we could try every order. `client/internal/update/world_test.go` drives the real `State` and `Call`, and `reference_test.go` judges each verdict.

## The world

One label starts either absent or with a value. Device A owns it and monitors it a version at a time, between any two steps of its own calls. Device B is new. Both write
either of two values, one of them the first value, by `Update` or by `Replace` of what a contact has looked up. A *fault* is a stale search, a refused request, a delayed
one that arrives at any later time or never, or a lost reply or restart between any two steps. An *event* is a move, a seal, a retirement, an erasure, or a recovery that loses
a version or none.

The machine keeps a summary of the past. The reference keeps none: it remembers what was sent and what the app was told, and reads the logs' whole history for each verdict.

| Calls | Faults | Events | Monitors | Lookups | Worlds | On two cores of a busy machine |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| seven small bounds, in `make test` | | | | | 0.7 million | 20 s with the race detector |
| 1 | 2 | 4 | 1 | 1 | 24 million | 4 minutes |
| 3 | 1 | 2 | 0 | 0 | 53 million | 7 minutes |
| 2 | 1 | 2 | 1 | 1 | 181 million | 23 minutes |

The three large walks were of 40d7fbe. Run one with `go test ./client/internal/update -run Every -timeout 0 -walk 3,1,2,0,0`. With `-run Planted -plant`, the small bounds find each of twelve planted bugs. At first they
found ten: one needed a third call after a recovery, and one needed a rule that the reference lacked, that a refused repeat leaves the earlier outcome unknown.

## What it found

- **`Replace` wrote over an unseen version.** The app has read a version that the device has not, its log goes, and the next begins with the last value that the device knew. That
  looked like a copy, although it undid the app's base. This came out while we wrote the reference, before it ran. The state now keeps such a *seam*, and compares the base with it.
- **A needless conflict** from the first form of that fix, for a base in the seam's own log.
- **A lagging search showed a slot before `Replace`'s answer as empty**, so an old version with the same value passed for the save. It needs an answer from another device. We saw it
  while reading a trace that failed for another reason. The search now asks for at least that answer's head.
- **A call that a recovery restarted took a new base.** After a concurrent `Monitor` it sent its value again, over another device's.

More often the reference was wrong, and mostly about erasure. If monitoring meets the slot only once it is erased, the intent ends, and a call that had already seen its value there
conflicts. We tried to have it succeed instead. The walk showed that the same shortcut reported a save for which no duty was stored, when the log retired between two steps, and the
guarded form only moved the corner. An erased slot is a conflict, and the reference now allows that.

## What it does not cover

The log is honest, and proofs are not checked: that is [the other search](dishonest-search.md)'s job. The world stands in for the client's loop and its ownership, so a fault in those
is invisible here. That search found one, a state that would not open. It also found two calls that denied having saved a value, where the reference shared the machine's mistake: one
had been restarted by a recovery, and the other's slot was in a log that had gone. The reference now judges a denial by what the log really holds. The reference takes from the machine how far a device had read a log that is gone.
Only A monitors, no recovery loses a label's only version, and the contact only supplies answers. Worlds are told apart by a 64-bit hash, so in the largest walk there is a chance of about one in a thousand that one was skipped.
