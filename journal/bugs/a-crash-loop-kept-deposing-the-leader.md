# A sequencer in a crash loop kept deposing the leader

Case storage/10, class 2, found by the storage tester, a model. With one of five sequencers down, another with a full disk was restarted ten times a second, and the log signed nothing.

## The cause

A sequencer that recovers while a peer is silent makes the others leap 1,000 terms, which deposes the leader. It did that first, and only then found that it could not write.
After a leap the followers waited out Raft's own timeout, and the next leap began that again.

## The fix

- The node first fetches the best log and writes it to files that it then removes. A disk that cannot take it ends the node before it has touched anybody.
- Each attempt to leap comes after 2 s of waiting, and after asking every peer again. That bounds what a node can do that fails for any other reason.
- A peer whose leader is deposed by a leap stands for election at its next tick.

We did not have peers refuse a leap that comes too soon after the last. Three must accept the same one, and their timers could drift apart so that they never did.
Nor does the trial write become the node's log: a node that had lost its disk would then answer surveys from a log that no leap stood behind.

## Why it is as safe

The log and term that the node adopts come from the same steps as before: a survey, a leap unless all answered, and a fetch after it. What comes before them changes no stored state.
Standing for election is always safe, and begins with a vote that changes no term.

## Tests and cost

`TestASequencerThatCannotStartLeavesTheLogRunning`. With a peer silent, a start takes 2 s longer and writes the log twice. A group of three never leaps, so it is unaffected.
