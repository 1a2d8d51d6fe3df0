# An older answer passed for a repeat

A phone saved a value and lost the reply, and a thief then wrote. A `Replace` with the same bytes and a much older answer
succeeded with the phone's earlier version, and left the thief's key current. The client took any `Replace` whose answer was
before the slot for a repeat. An attempt now stores the place of the first call's answer, and only that answer repeats it.
For a state from 0.5.0, that place is taken to be the one before the slot.

The walk of every interleaving had missed it, because its reference had been written from the code and had the same rule.
It also modelled what a device could see, so it shared the client's blind spots. The new reference restates the manual in terms
of who really wrote each version. For each outcome it says when that is required, and when it is allowed.

Writing it showed two more differences from the manual, and both are mended. A `Replace` did not conflict if this device
had since written the answer's own bytes again and the label had then moved. And a repeat whose version a recovery had lost
was reported saved, if the revived version happened to have the same bytes.
