# A review of saving before catching up

A device that has missed over 64 versions saves its value first, and reads the rest later (`client/leap.go`). That was read against P1 to P5
and a dishonest log, and added to the search for dishonest logs.

## What holds

A leap counts as saved only on a search under a signed head (P1), and finds its log by an ordinary lookup (P3, P5). It signs nothing and leaves the
device's view as any lookup does (P2, P4). A log that then drops the value, replaces it, leaves it out of a move or adds it again later is caught, and each has a test.

## What did not

All three faults need the log to be retired between the leap and the catching up. The account still held the value at which its ownership
had stopped, and compared the copy with that.

- A copy of that old value, which could be the very key that the leap revoked, was not reported.
- An honest copy of the leap's value was reported as another device's.
- A leap with no answer was looked for in the retired log, so the same update failed as `retired` while the device was far behind.

The account now takes the last saved leap's value when it leaves a retired log, and forgets that log's leaps.

## The search

In one trace of eight a thief writes 80 versions, and the owner updates twice: one conflict, one leap. Being told of the flood must not excuse a
later answer with the thief's key, so the rule does not count those reports. Without the fix, the search finds the first fault at seed 1795 and the second at
seed 4. With it, seeds 0 to 19,999 pass, with an honest operator and with a dishonest one. The search does not lose replies, so the third fault has a test of its own.

My first test of the first fault copied the owner's own earlier value, and that was reported even without the fix. A device reads a few
versions before it decides to leap, so the value that went unnoticed was the thief's eighth.
