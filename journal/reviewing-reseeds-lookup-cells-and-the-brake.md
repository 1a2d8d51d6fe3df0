# Reviewing reseeds, lookup cells and the brake

A reviewer who wrote none of them tried to break [the seed with a root](reseeding-behind-a-signed-head.md), [lookup cells](lookup-cells.md), stripes,
[the brake](a-brake-on-retirement.md) and [the stamp](who-wrote-a-version.md). We found no fork, loss or wrong answer, and two lesser faults.

## Mended

| Fault | How we knew | Change |
| --- | --- | --- |
| **Removing a cell could end a replica** whose leaves outgrow its memory. A fetch keeps the count of stripes that it began with, and each retry indexed the present cells by it. A lookup contains that panic, but a fetch ahead does not. | By reading. `TestAStripedJobOutlivesTheRemovalOfCells` panicked. We did not provoke it in a cluster. | Such a job goes on without stripes. |
| **The registrar could write into a receipt.** Nobody checks the signature of the draft's final head, so up to 64 kB of its own bytes were recorded for good. If they left no room for an override, `receipt record` panicked. It could not forge an override. | `TestARegistrarCanPutNothingBesideTheFinalHead` failed both ways. | The operator takes that head from the log's record. |

## Reseeding

| Attempt | Result |
| --- | --- |
| Only a lookup cell has the head, in a move. The sequencers are lost again within three seconds of their start. | Seeds 91,300,200 to 247 and 300 to 399 passed. Half have a witness, and half have signers whose signatures vary. |
| Only a lookup cell has the *final* head | The same seeds passed. The seal ended, and every phone closed the log. |
| A seed with a root misses the start, and returns within eight seconds. Its index is 258 ahead, so we guessed that the leader would take it for caught up. | The guess was wrong. In twelve runs the log saved updates with that sequencer as half of its majority. |
| Retracting a follower's epoch N+2 | By reading. Its head needs most voters to hold it, and all say that they do not. If they have all gone back and there is no witness, that is false, as it was for any retraction. |
| Version 4 beside a sequencer of 0.6.1 | By reading. That release reads no seed of this one, since every seed has at least version 3. So version 4 adds no limit. |

None of these ran on real processes.

## Answers at an earlier head

The one test of a frozen lookup cell froze a cell of one replica. That holds every partition, so `follow.Settled` never gave it an earlier head.
The new tests delay every top by 0.3 to 1.5 s, with and without lookup cells. Seeds 91,300,200 to 247 passed each:

- `TestLateTopSeeds` asks every entrance for a label as soon as one replica shows its tombstone. With a planted fault, which decided P3 at the latest head and proved at the earlier, it failed at once.
- `TestLateTopFaultSeeds` is the move under faults, in which phones check their own updates.
- `TestAFrozenReplicaWithALateTopGivesNoMovedValue` stops a replica with both its clocks, and the phone's.

## The brake

We ran three clusters of real processes. For the brake we took away the file that marks a trial.

| Receipt | Verifier of 0.6.1 | This verifier | `retire`, outside a trial |
| --- | --- | --- | --- |
| Recorded by 0.6.1 | Accepts | Accepts | Waits for the window |
| Recorded by this release | Accepts | Accepts | Not run |
| With an override | Refuses, and says that the final record differs | Accepts, and shows it | Goes ahead |

An override is inside the bytes that the log's proof covers, so a folder cannot drop it, and a draft's is dropped. The change to the tests, 9db0d21e, is sound:
it sets one field, which skips only the new refusals, and `brake_test.go` runs without it.

`--override` for a receipt that was already recorded changed nothing, and did not say so. Now it does. Two things are left as they are:

- A sealed log's cells can still go with no receipt and no override, by `init --lost` once its replicas are stopped. That is the way out for a log that is really lost, and no receipt records it.
- A file named `local.toml` in the folder is all that marks a trial.

A later reading found c7579ab7 sound: what is recorded cannot differ from what was checked. The head that replaces the draft's is parsed from the same bytes by which `accept` judged its size and root.
It is put in before the brake, the evidence and the record, which all use that one receipt. Statements cover the size and root, and neither they nor an override cover the head's signature.
The notice of efe06b1d is right too, though `--json` leaves it out. A script must compare the override that is printed.

## The stamp

We only read this. The draft lets a log derive openings from a secret, if others cannot tell them from random ones and an erased one cannot be recovered. Both hold.
Whoever has the VRF seed needs 2^96 steps for each guess at one erased value, and the label in a commitment keeps that work from being shared among labels.

A stamp covers neither the label nor the value, so any published opening that a device has read would serve it. But its own opening is a hash, and even with 40 million to
aim at it needs about 2^103 steps. Whoever has the VRF seed and an owner's token can pass as the publisher, as the entry says.
