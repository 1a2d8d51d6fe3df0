# One lookup ended every full lookup server

Case move/01, class 2, found by the move tester, a model. It also settles the lead that nothing stood between a request's panic and the process.

## How it showed

The new log's lookup servers had outgrown their memory and gone hollow. A phone that had not yet seen the old log's seal looked a contact up. The server
indexed a table that a hollow store does not have, and exited. The phone tried the next server, which did the same.

## The cause

The store trusted each caller to ask first whether it held a label. `proveLink`, which attaches the record of the final head to such a lookup, did not ask.
The same trust hid something worse that no caller had yet met: a store that is not hollow would have reported a label outside its share as absent.

## The fix

Every read of a record goes through `Store.readRecord`, and every read of the tree through `Reader.OpenTree`. Both refuse with `ErrNotHeld`, which
the router already passes on. `proveLink` is unchanged: it gets the refusal and attaches nothing, so the phone asks for the record itself.

A panic in the read path now fails that read, and is logged with its functions and lines but no arguments. The guard is in package `read`, around making
a proof, checking whether a label has left, and proving absences. That covers batches too, whose tasks a guard in the gateway would miss. We read every lock
that those take. One, on a tile of the past, was released without `defer` across code that indexes, and now has it. The buffers of a proof that panicked are dropped.
Writes and the feed have no guard, since a store that is half changed must not go on.

The simulation would now take a panic for a refusal, so it fails any run in which a server logs one.

## Tests and cost

`TestAFullLookupServerAnswersAPhoneThatIsCrossing`, `TestAStoreRefusesWhatItDoesNotHold` and `TestAPanicInAReadFailsOnlyThatRead`. The simulation had missed the bug because
only its replicas took a crossing phone's requests. A read checks the share once more, and has two more deferred calls. We did not measure that.
