# Saving before catching up

## The problem

The draft lets an owner write only after the last version that it knows, and tells it of one entry's versions at a time. A device 20,000 versions behind downloaded 102 MB before it could update.
So a thief with a stolen device could put off the revocation of his key, just by writing.

## Options

We built only the last.

- **Start the ownership again at the last distinguished entry.** That skips only what is older than the entry, and a thief's versions are recent. It would also need two ownerships of one label until the gap was read.
- **Trust the log's reply.** Checking it takes the owner's state for the version before, which is what the device lacks. An unchecked reply would break the promise that saved means in a signed head.
- **Write as a contact would read.** A search proves the latest version, the update names it as the one to follow, and a second search proves the value there. It needs nothing new of the server.

## Why it is sound

The ownership does not move, so monitoring later reads every version that it would have read. The device only notes which version it wrote, and the value's hash. It goes by the version as well, since a thief could
have written the same bytes earlier, and those must still be reported. If the ownership meets another value there, or reaches the end without it, that is an alarm. The note is saved before the value is sent, so a repeat
after a crash finds the value and does not save it twice.

A new device reports nothing from before it first caught up. Had it saved first and caught up later, a forgery made in between would have passed as history. So it records the version at which it joined.

## Numbers

With 400 missed versions in a small log (`TestARevocationDoesNotWaitForMissedVersions`), saving took 4 round trips and 28 kB, and catching up afterwards 702 kB. We did not run 20,000. The round trips do not depend on
the number, and a search grows with its logarithm. The second search is repeated if it reaches a server that has yet to get the new head.

The threshold is 64 versions, which is what one round trip can teach an owner. Below it the ordinary way is as quick.
