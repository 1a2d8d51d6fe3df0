# Nodes ran on old, damaged or rival files

Cases argued/07, argued/03 (the folder's half) and storage/08, all class 1; argued/10 (N31), class 2; stress/05, class 3; and N18's `init` from an old backup.
Found by the testers of argued bugs, storage and stress, all models. It also settles the lead that `status` from an outdated `viewer/` exits with 0.

## How it showed

- A replica that was given its first `config/` again refused it while it ran, took it at the next start, and saved an update under a dropped token key.
- One flipped digit in a range made a running replica panic, or wipe its store.
- A `cluster.json` that was cut short left a node that looked well and could not restart.
- After a `chown`, a file that the node had once failed to read was never read again.
- Two operators each made revision 2. From the folder that was never rolled out, `erase` missed a log and exited with 0.

## The cause

A revision was only a number, and a node knew it only in memory. Nothing said whether a file was whole, or which change the number stood for.

## The fix

`cluster.json`, `keys.json` and `secrets.json` carry a digest. It covers the parsed JSON with its keys sorted, so spacing does not count, fields of a later release do, and a file of
0.4.0 has a digest too, though it states none. The manifest also lists the digests of the revisions that it was made from, and a fingerprint of each trusted authority's key.

A node writes its manifest and the authorities to `data/revision/kept.json`. At a start it takes `config/` if that is whole, not older, and not from a rival folder. Otherwise it
runs on the kept revision with the key files in `config/`, and does not start if those do not fit. A record that names another node is ignored, since sequencers' folders are handed on.
A failed reload is tried at every poll. The node reports why it fails, `status` prints that, and `KeyferryConfigRefused` fires. Commands with a lasting effect refuse a folder that lacks
any running node's revision, and `status` exits with 3 for it.

Choices, and what was wrong in the first ideas:

- Comparing digests only at equal numbers is not enough. The rival folder can make a second change, and is then merely ahead. Hence the list of earlier digests.
- The manifest alone is not a revision. With the new `cluster.json` and the old `authorities.pem`, a node reported that it had taken up `drop` and still trusted the old authority.
  We found this while reading, and the fingerprints close it. They are of keys and not certificates, because test machines that share a seed each make their own certificates.
- A bundle's digest in the operator's folder is not compared. A folder that takes a colleague's `config/` still has the bundles of its own change, and `init` must be able to replace them.
- A node whose disk is full takes up a revision that it cannot record, and says so. Refusing would keep a leaked key trusted.

The tools tester, a model, then found (tools/05, class 3) that a folder from before `rotate authority` passed every check: the nodes refused its certificate, and that counted as silence. After a failed call the folder
now looks at the node's certificate. If that verifies only through an endorsement, the authority has been replaced. A node that is merely behind has no such chain, so it blocks nothing.
`TestAFolderFromBeforeTheAuthorityWasReplacedIsRefused` shows both.

## What remains

With no node in reach, `init` from an old backup still makes new keys for a running log, because silence must not keep anyone from adding a log. Every node that knows the log now refuses
those files, at a start as well, and no move can be started from that folder.

A node whose whole disk goes back has nothing to compare with, and runs on the old revision until it is given the new. `status` names it as behind. Its peers refuse it if its authority has been dropped. A dropped token key would have
worked again, so a replica or lookup server asks its log's sequencers at each start which keys they trust, and exits if most have dropped one of its own (`TestAServerWhoseWholeDiskWentBackTrustsNoDroppedKey`). It takes no files from them,
so a stolen sequencer gains nothing. If they are silent it starts after half a second and goes on asking five times a second, which is sooner than they can elect a leader and save anything. A server that can never reach a sequencer was not covered, so [leases have replaced that check](../leases-carry-token-keys.md).

The tester of the runbook, a model, ran three `init`s that each re-cut a cell, and copied only the last, against the manual. Running nodes refused the leap with no way on, and a rolling restart took it and stopped updates until the ninth node. Nothing was lost. It was seen once.
A start must take a leap, since the node may only have been away. `init` could refuse while a node is behind, but would then also refuse to correct a change that nobody has been given, or to undo the leap. So the refusal now names the way back
(`TestALeapThatNoNodeHasTakenUpCanBeUndone`).

## Tests and cost

`TestANodeNeverStartsFromAnEarlierRevision`, `TestNoFlippedBitChangesWhatANodeRunsOn`, `TestANodeFolderWithNoDigestOpensAndIsFollowed`, `TestANodeStartsAfterMissingRevisionsAndOnAnothersData`,
`TestANodeTakesUpAStepOfARotationOnlyWhole`, `TestAFailedReloadIsTriedAgain`, `TestTwoFoldersThatMakeOneRevisionAreToldApart` and `TestKeysFromAnOldBackupAreRefusedAtAStartToo`.

`cluster.json` can no longer be edited by hand, and grows by about 45 bytes a revision. It is parsed twice when it is read, and twice a second while it is refused. We did not measure that.
