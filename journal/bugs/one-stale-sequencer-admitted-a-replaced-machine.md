# One sequencer with old files admitted a replaced machine

Class 2, found by the core's tester, a model, in the fix of K5. One of three sequencers was replaced, and another got the new `config/` late. The old machine booted and joined, and its replacement exited for good.

**Causes.** The joining sequencer counted its own word towards the majority, and that is the word in doubt. With five it did not join, but it had chosen an ID on opening its folder, and gave it to the stale peer in answer to a survey.

**Fix.** A sequencer needs as many peers to find it as its survey needs: two of three sequencers, or three of five. It has no ID before that, and answers no survey.

**Argument.** Both changes only refuse more, and a refused survey counts as silence. A cold start cannot lock up, since a node answers the check of addresses before it has an ID, and that check waits for no survey.
An ID that a predecessor stored on the same disk had passed the check in its time, so it is below that of any later replacement.

**Test.** `TestOneSequencerWithOldFilesLetsNoReplacedMachineBackIn` failed for both sizes, each with the tester's symptom. The simulator had missed this because every node dialled by the latest layout. One with old files now reaches the old machine.
A test of the roster now picks its IDs itself, with the same assertions.

**Cost.** One of three sequencers now starts only once both peers list its address and can call it. A cold start can take one more try, of 100 ms.

**A fault of our first try.** A sequencer that had given out its ID, and whose peer then died, failed every later check and fell silent. Its predecessor would have taken it for dead. It now goes on announcing that ID.

**What the quorum's tester, a model, found in this fix.**

- A cold start of three sequencers started nobody if one link was cut one way, or one had old files. Both ends failed the check, and the third got no answer to its survey. We had counted that cost for one sequencer only.
  Its own word now counts after all, once most sequencers have listened for three seconds and heard no other process of the node. So only a replacement that is paused or cut off, beside a stale peer, can still be displaced.
- The old sequencer of a replaced region vouched for the old voter beside it. One with no ID now vouches for no voter.

The same tester then showed that remainder on real processes, with a pause of eight seconds. Refusing the own word at any objection would bring back the cold start that one stale peer stops.
The two differ only in which side has the later revision. So the sequencer now also asks each peer for its listing and revision, and its word does not count if later files have it elsewhere.
That only refuses more. It cannot stop a cold start that should go on, since the latest files then name another machine. It is a call of its own, because the check of addresses dials the paused replacement and times out.

We had hoped to drop the listening. But that alone keeps the old machine out while the peer with the new files is down. With old files at one peer, the other silent and the replacement silent too, no node that answers knows of the replacement, and nothing can help.
`TestAPauseOfTheReplacementLetsNoReplacedMachineBackIn` failed with the tester's symptom. Both tests of a cold start fail if the own word never counts. A cold start beside a cut link takes up to 3 s longer.
